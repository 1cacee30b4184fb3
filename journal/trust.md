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
A machine that runs more than f areas can forge them too. That is not refused, and `init` warns of it only where there are standbys.

## One PMU, one witness

| Option | Outcome |
|---|---|
| `init` asks each device for its stations | Not built. `init` runs off the cluster, often with no route to the PMUs. UDP senders cannot be asked, and a PMU that takes one connection may drop its area. It remains the way to see inside a whole stream. |
| Areas report their stations, and the leader drops a repeat | Not built. A liar could copy an honest area's names and take its vote away. |
| Refuse a label that the description repeats | **Chosen.** It needs no network. It misses a PMU that two areas know by different labels. |

Within an area, the map's `same_as` names a copy. Samples at different rates cannot fill each other's gaps, so each window takes one whole copy. The other stays too if it swings more than twice as much, or if neither is as complete as the other, so that a faulty concentrator hides nothing. That factor was chosen, and not tuned.
Each line is judged by itself, which avoids the fault of the earlier attempt, where one bay's power came out under another's name.

## The firewall

The plan was to delete `ledger/strangers.py`. It stays, since the rules act only once root loads them, and the default would have been less safe.
The service could load them as root at its start. But its own user can write to the bundle, and the rules would shut out an operator who has not set `operator_hosts`.

## Sessions and versions

A provider refuses an old access token just as it refuses a disabled account's, so the gateway asks only until a minute before the token's end. Ending the session then would sign operators out every few minutes.
The ends of sessions are empty files, and not a field of `tokens.json`, which a gateway of 0.8.0 would refuse. They replace the comparison in memory.
