# Who is trusted

**The problem.** The defence against liars counts areas. Yet one PMU could be in two areas (JS16), one concentrator could feed most of them (AD30), and an area could read the keys of the ledger member beside it (JS13).

## Areas beside a service

| Option | Outcome |
|---|---|
| Confine each area with Landlock | It was [built and dropped](bugs/js13-areas-share-the-ledgers-keys.md), as it had to list every file that an area reads. |
| A second bundle for every machine's areas | Not built. A machine that has only areas gains nothing, and every such machine would have to move. |
| A second bundle only beside a service | **Chosen.** File permissions keep the keys apart, and the areas' supervisor never has a service's key in its memory. |

`init` does not move running areas unasked. The manual's loop copies a bundle to a running machine, which would stop its areas with nothing to start them again. So an old site gets a warning, and a change that would newly put a service beside running areas is refused without `--separate-areas`.

In one trial, three machines on loopback each had all four services, an area, a standby and a splitter. They started on 0.8.0, were upgraded in turn, and were then moved in turn by the manual's steps, with the areas under another user id.
All 128 windows were recorded with no silent area, and every sample was stored. That user could open 21 of the 134 files with a private key, all in the areas' own folders. The trial did not use systemd, and its services ran as root.

## Concentrators

0.8.0 only warned, since one concentrator is the usual form of a small site. It is now refused unless marked, which costs such a site one line. With f of 0 nothing is refused, as every record already says that no area may lie.
A machine that runs more than f areas can forge them too. To refuse that would ask for ten machines or more, and would stop every one-server site. So `init` warns, and each record names the host beside the marked concentrators. Simulated areas are left out, as one process makes all their samples.

## One PMU, one witness

| Option | Outcome |
|---|---|
| `init` asks each device for its stations | Not built. `init` runs off the cluster, often with no route to the PMUs. UDP senders cannot be asked, and a PMU that takes one connection may drop its area. It remains the way to see inside a whole stream. |
| Areas report their stations, and the leader drops a repeat | Not built. A liar could copy an honest area's names and take its vote away. |
| Refuse a label that the description repeats | **Kept.** It needs no network. Alone, it missed a PMU that two areas know by different labels (JS16). |
| An area drops a station whose label the description gives to another | Not built. Streams and stations are often both numbered from 1, so it would drop sound PMUs, and it misses two whole streams. |
| Areas report fingerprints of their angles, and one of them drops the station | Not built. PMUs answer anyone, so a liar could read an honest area's PMUs and have them all dropped. |
| The same, and areas that share a PMU count as one witness | Not built. It costs no honest witness, but every count in the solve, the notices, the alarms and the audit would have to know the groups. |
| The same, and the hostile budget rises to the number of areas that share one | Built in f6dc65b3, since each record already states its budget. **Undone,** as it broke P6: see below. |
| The same, and `status` and the records only name the PMU | **Chosen.** No area's word changes what counts. The PMU is still two witnesses, so JS16 stays open. |

A fingerprint is a hash of 20 angles from 4 s, in the steps of the standard's integer format. Each row is 2,000 made-up stations with 0.1 mrad of noise, unless it gives another. No threshold was tuned on them.

| The second station | One fingerprint matches | Found within an area |
|---|---|---|
| A copy in floating point | 1,999 | 2,000 |
| A copy in polar integers | 1,986 | 2,000 |
| A copy in rectangular integers | 148 | 0 |
| A copy that was filtered over three samples | 0 | 0 |
| Another PMU on the bus | 0 | 0 |
| The same, with 0.01 mrad of noise and errors 1 mrad apart | 1 | 0 |
| The same, with no error at all | 191 | 0 |

An angle that stands or turns steadily gives none, as a liar could guess it.
A coordinator takes 3.4 ms to compare 30,000 fingerprints, between two solves.

**Why the budget may not rise (SP1).** The leader cannot tell f liars that echo one honest PMU from f + 1 honest areas that share it. An independent check let one liar of ten areas do so, and the budget went from 1 to 2.
A swing of 40 mHz in two honest areas was then an unconfirmed alert, where it had been a confirmed emergency. We had also thought that liars could add only one, but they add to a group that honest areas already form: 4 became 8 among 40 areas.
A shared PMU needs a wrong wiring and then a fault to do harm, and `status` shows the wiring first. A rising budget needs only one liar. So the rise went. To count each group as one witness is the design that is left.

**What no fix can reach (JS15, JS16).** A PMU that has been taken over can send each area other labels and other noise. Those are the very frames of two PMUs, so only the people who wired them know. A concentrator that filters a copy comes near to that by accident.
That does not excuse a copy in rectangular integers. Over 1,000 trials, the third differences of its angle had a correlation of 0.98 to 0.99 with the original's, and a second PMU's had −0.24 to 0.33. A test of that would find it (JS15).

Within an area, the map's `same_as` names a copy. Samples at different rates cannot fill each other's gaps, so each window takes one whole copy. The other stays too if it swings more than twice as much, or if neither is as complete as the other, so that a faulty concentrator hides nothing. That factor was chosen, and not tuned.
An undeclared copy is found by the same angles, and must also agree in each window. It was first sought only among stations that shared a name or an IDCODE, which missed a copy with both changed.
A replayed table keeps such a copy's columns, with a number that joins it to the original. To leave them out would lose the samples with which it stood in.
Each line is judged by itself, which avoids the fault of the earlier attempt, where one bay's power came out under another's name.

## The firewall

The plan was to delete `ledger/strangers.py`. It stays, since the rules act only once root loads them, and the default would have been less safe.
The service could load them as root at its start. But its own user can write to the bundle, and the rules would shut out an operator who has not set `operator_hosts`.
So the keeper applies the same list of hosts itself, to connections that have carried no more than a handshake (JS38). A wrong guess there costs one handshake, and shuts nobody out.

The first rules admitted each `host`, but Linux dials from its interface's first address (NP1). These remedies were reasoned out.

| Option | Verdict |
|---|---|
| A setting for each machine's other addresses | The default would still stop the ledger. |
| Limit strangers' connections, and refuse none | It shuts nobody out, but any host could still occupy a member. |
| Always dial from `host` | etcd has no flag for it. And it would break a gateway whose `host` is on a network that the members have no route to, even with no firewall. |
| **Clients dial from `host` if the route leaves by its interface, and members by a NAT rule in their file** | Chosen. The NAT rule turns on connection tracking on the members' machines, and needs Linux 5.2. Its cost was not measured. |

The first rules also dropped only new connections, so a mistake showed at some later restart. They now reset every connection of a stranger. A client whose IPv6 address is not listed then goes on to IPv4 at once, where etcd now listens too.

## Sessions and versions

A provider refuses an old access token just as it refuses a disabled account's, so the gateway asks only until a minute before the token's end. Ending the session then would blank a control room's screens every hour or so. It loses its role instead, and goes on watching (JS12). To ask for `offline_access` by default was rejected, as a provider may refuse the whole sign-in over it.
The ends of sessions are empty files, and not a field of `tokens.json`, which a gateway of 0.8.0 would refuse. They replace the comparison in memory.
