# Leads

A lead is a flaw that the code, the journal or one run suggests. It becomes a known issue once it has been reproduced on the real system. Models found and tried all of these.
A lead is taken off this page when it has its own page in [bugs/](bugs), when the manual states it, or when the code that it was about has been replaced. Commit b56f6088 has the older ones.

## Seen once, and not traced

Most of these were seen on 0.8.0 or before, and have not been tried since.

### Estimates and alarms

- After an area's pause of 76 s, a swing of 0.05 Hz lacked the pause's first 16 s.
- Groups of areas at -10, 0 and +10 mHz raised a `split` emergency.
- The abrupt ends of two bursts gave a confirmed notice at 0.35 Hz, where nothing swung.
- With faults every 30 to 90 s, a steady poor mode's ambient alarm came up to 96 s late, and once not at all. Another time, an ambient alert cleared while its mode stayed at 2.5%.
- A forcing's first alarm can call it poorly damped. When one stopped, on 0.9.0, the events listed a ringdown of no length at 3.6%, beside a true mode of 5.7%.
- A forced event's `peak_mhz` took in a fault, with 118 mHz for a tone of 12.
- A tone that began 2 s after a fault gave a confirmed `poorly_damped` event for a healthy mode of 6%.
- Two windows left out an answerable mode of 6.9%, and did not withhold it either.
- A harmonic that lay on a mode got its own alert.
- On 3 of 10 healthy grids with a burst, faulty areas gave a passing confirmed alarm that the honest areas alone did not (NJ38).
  On 40 new such grids of 10 areas, a liar that echoed the honest areas' gravest swings added a confirmed alarm on 3, compared with ten honest areas, and raised one's level on 1. In the two that were traced, one honest area had warned with sure odds. So P7 held, and the liar only made one area's word a confirmed one. A liar that lowered its votes by 8 points raised no alert of `low_votes_pct` on any.
- A tone of 2.43 Hz and 30 mHz lasted 29 s in an area that was cut off, and was listed only as `oscillating` (NJ22). It did not recur: such tones of 30 and 85 mHz raised a lone area's alarm in 80 of 80 simulated cases. In a simulated cluster, an area that was cut off or paused for all of it reported it as `sustained`.
- After a restart of `up` with no faulty area, one area was shown as recently excluded, and one unconfirmed alarm rose (GC9). It did not recur in 95 further starts and gaps.
- In the replay of ISO New England's event, the shape panel puts Sub 2 against the other areas just after the emergency, and with them 8 s later.
- The cases of JE43 and JE48, which passed on 0.8.0, [show again](check-of-0.9.0.md#the-old-bugs-cases) on some grids.
- A row named "Total" in a planner's table is read as a mode.
- On the trap `control_ringdowns`, 94 of 188 modes are answered, where 0.8.0 answers 129. That comes from `FALSELY_HEALTHY`.
- `test_loads_that_all_grow_change_no_mode` runs without JE18's hint of a move, so it does not test the shipped settings.

### Running a cluster

- `status --wait` can exit with 0 and still print "not healthy". It looks once more after its wait, and only prints what it then finds.
- With `held_bytes` full, an event's samples were deleted. `status` warned, but no alarm rose.
- After sensors that were an hour ahead had been mended, their areas were still silent 90 s later.
- After steps of the leader's clock, an estimate that was under 2.1 s old came as `late`, twice. So it did once on 0.9.0, as its gateway's clock stepped by an hour.
- The healing of a one-way cut cost up to four windows, as the returning coordinator deposed the leader.
- A gateway's loop stood still for a second while it made an event's package, and once for 1.5 s as two machines restarted. The cores were busy.
- A gateway that 3,300 clients dial at once stays at a full core, and lets only some of them in. A store that is short of processor time no longer answers the keepers, so a new ledger is not founded. Both were seen [beyond the promised size](where-the-time-goes.md#pushed-further).
- After a cut between two centres heals, a pair's frames cross [the long link](long-links.md) once in each direction.
- On [starved cores and a long link](check-of-the-speed-work-after-0.8.0.md), two downloads from the far gateway gave nothing for 20 s, and the lead went back and forth between two coordinators.
- While one centre was paused, an area that ran on its standby had no sample saved for 12.7 s, where the manual says about 7. It was 1 look in 141 of [the check of 0.9.0](check-of-0.9.0.md).
- A gateway that starts with 400 areas takes 12 to 14 s to judge the newest records. Its `/healthz` is 503 meanwhile.
- A large area whose frames come 6 s late costs three times as much processor time.
- The cause of the false `stream_lost` that 486661e8 mends was inferred, and not reproduced.

### Small faults that a newcomer saw

A model that had read only the manual saw these on 0.9.0. They are neither fixed nor among the known issues.

- Python's `alarms()` puts an alarm's highest level beside `raised_at`.
- An event's report lacks the operators' notes and verdicts.
- A card that is 15 s old can be dim beside a bright one of 18 s.
- One event is "Lightly damped ambient peak" in the terminal, and "Poorly damped" in the console.
- One server's headline names an internal address as trusted.
- `desk` with HTTPS and no `--ca` prints a raw SSL error.
- A machine's main bundle warns about its `+areas` bundle even while that runs.
- `map` says that channels rest on an assumption, and leaves their notes empty.
- `lines` after `[[areas.streams]]` gives an unclear error.
- `token confirm` prints nothing, and `init` says "1 others lie".

## Only read in the code

- `ledger promote` ignores the generation in `founded/`, so on two earlier disks it may mark no loss. One try did not show that. The scrub reads no `.snap` file.
- `_plan` could found a ledger just after another keeper has learnt of a history.
- `Survey._while_running` drops the looks of `missed_deadline` windows, so an outage of the ledger may lose flows and availability whose samples are stored.
- `in_request` gives each database call 3 s, which baselines and reports of a long history may exceed.
- The alarm of a tone that is never certified as forced may turn to `poorly_damped` after a fault, as in VD1.
- A new station that takes over an old one's IDCODE may get its rows of the map.
- A faulty area that keeps an unconfirmed event going for 30 minutes may leave a later honest swing unheld. One that is named around an event's peak may stay its first source.
- After a handover between plants, a running event and its alarm may name different sources.
- The console reads a mode's shape by today's areas, and its Waveforms view refuses a removed area.
- A new limit on a long, busy ledger may hold up a gateway's alarms for some seconds.
- A full store's samples expire only while areas offer it a batch more often than `BRIDGED_MS`, which is 60 s. They do every 5 s, but no test ties the two figures.
- For the alert of a mode that is withheld as `model_fails`, P7 rests partly on the model's weights. No breach has been seen.
- [The patch that plants old bugs](simulation-old-bugs.patch) applies only to e53be53b.
- [The open ends of 0.7.0](cases-of-0.7.0.md#open-ends) that are not among the known issues have not been tried.

## Tried, and not shown

These were tried at b456e832.

| Lead | What was tried |
|---|---|
| DR10, by a kill | A kill between a spool's deletion and its note of the gap did not show the loss. A full disk and an orderly restart did. |
| An interrupted `ledger recover` or `ledger promote` | The rounds that finished lost nothing. One round of each stalled on overloaded cores, and was not traced. |
| Checkpoints | At 16,490 records, gateways with whole, empty and old disks gave the same events. Baselines and flows were not compared. |
| Five ledger members, slow and read-only disks, and flapping links between centres | One run of each at 40 areas lost and altered no record or acknowledged sample. The cores were shared, so the timings prove little, and the rules on alarms and timing that fired were not traced. |
| The EMS outputs under faults | DNP3 and C37.118 kept their promises through 16 kills and pauses. Cuts of the network were not tried. |
| `tcp+udp`, CFG-3 in fragments, and a leap second | Each gave the right answer. |

## The listed leads that did not become bugs

Two models tried these on the real system, at f6c22258. Most live clusters had four areas and shared their cores, so the timings prove little. Those that were settled are left out. JE31, JS20, JS48, JS58 and JS59 were not tried.

| Id | What was tried, and what came out |
|---|---|
| JE16 | Not shown. Of the 14 forced recordings from outside simulators, 13 named the true source and none another, and with the source left out nobody was named. Unstable modes and forgers were not tried. A neighbour of an unmetered source is SG2. |
| JE17 | Not shown. On two simulated grids with local modes 0.06 Hz from inter-area ones, none of 2,270 sure sides was wrong, and 10 of 238 shapes were under 0.8 alike. Models of real grids were not tried. |
| JE25 | Not shown. On a live cluster, 60 mHz began 0.045 Hz from an acknowledged emergency of 25 mHz, in one area or in all. It got its own alarm after 18 to 38 s in 4 of 4 runs. A swing just after a ringdown was not tried. |
| JE33 | Not shown offline. Leaving out 5 of 20 areas moved 24 figures by 0.22 point at most. Live revisions were not tried. |
| JE34 | Not settled. Three ringdowns of 64 mHz were listed after 7 s, within promise 54, at 20 to 39 mHz, which is about what they had decayed to. The rig's own window was not rerun. |
| JE36 | Not shown. Made-up bursts of frequency on three grids gave no false mode. The real recording was not at hand. |
| JE39 | Backdated thresholds are UW9, whose case passed once, on shared cores. A gateway that starts an hour into a swing, and an ended alarm's worst figure, were not tried. |
| JS27 | In 50 minutes, a busy gateway grew from 86 to 115 MiB, and an idle one from 82 to 106. The rate fell from about 1 MiB a minute to about 0.15, but had not reached zero. No other node grew by over 10 MiB. That shows neither a leak nor a level. |
| JS31 | Five times, 10 to 50% of the packets at the etcd leader's peer port were dropped for 14 s. The lead moved three times, and no window's word came later than 2.5 s. Slow syncs and long round trips were not tried. |
| JS47 | With two disks gone and one bit flipped in the last one's log, `recover` refused and said why. That is beyond promise 3's one bad disk. The other parts were not tried. |
| JS49 | A gateway started on an empty disk 23 hours later, once before the stores and once after. No answer of `/v1/flows` hid the sealed flow. A lying area is in the manual, and was not tried. |
| JS57 | `status --wait` failed while one store lacked an area's copies. It passed in two looks just after the other two stores reached that area's share, and then failed again as samples waited. Those two had the samples, and no loss was shown. |

## Verdicts on the arguments that no fix is possible

Each was judged by a model that had not written it, at release 0.8.0. Only bugs that are still open are listed.

| Verdict | Bugs |
|---|---|
| Agreed | AD58, JS18, JS7 for any automatic rule, JS24, AL30, ES63, JE15 and JE29 |
| Agreed in part | AD54 (a ledger could vouch for a disk), AD59 (a restart of the process is a choice), CL6 (a revision could withdraw), JS5, FC3, PR3 (`founded/` could tell), SG2 (a list of unmetered lines could), VX3 (only for like circuits), VS2 (its bound omits a sudden start) |
| Not a proof | RB2 |
| The bound is right, but does not excuse what is left | JE1, JE4, JE6, JE42 |

## From the checks of the faster cluster

| Lead | What is known |
|---|---|
| The simulation reports a breach of P4 on seed 7100, with no faulty area. | f is 0 there, so the record is the honest estimate. Two standbys that had just restarted gave no vote, and the checker's own fit of their samples gives one. We did not trace which of the two is right. |
| A leader that dies while it is still cut off from its followers may be replaced only after 4.65 s. | This is from reading the code. The followers must also lack over f areas. |
| `audit` can fail while ledger members are still joining. | `Etcd.agreed` seems not to ask again a member that refused. The live test of audits waits past that time. |
| A backlog may add to the overflow of a link that new samples already fill. | In a model, four senders added 4.5 to 8.1% of the link, and 1.5% with the former rule. It has not been tried on a real link. |
| With `retention_s` under about 800, the survey may miss a period's flows. | This is from reading the code. |
| `drill` reports 0% acknowledged with streams that are 1 s late, and a breach of P5 with `reorder`. | The stores have the samples in the first case. In the second, the frames were still on their way. |

## Fixes that are left to try

A model that wrote none of the code read the file of each open bug of ranks 1 and 2. For these, nothing had been built against the part that is open, and no proof rules a fix out. Its suggestions are untried.

| Bug | Suggestion |
|---|---|
| LD1 | A keeper could restart one follower's etcd when a cut heals, while there is a quorum. |
| JE12 | The reason could be `too_uncertain` whenever the span holds a second onset. |
| JS16 | `init` could refuse two areas with one port and IDCODE whose hosts it cannot look up. |
| JE20 | After uneven jumps, a signal could need more even ones. |
