# Leads

A lead is a flaw that the code or the journal suggests. It becomes a known issue once it has been reproduced on the real system. Models tried these, at b456e832.

## Tried, and not shown

| Lead | What was tried |
|---|---|
| DR10, by a kill | A kill between a spool's deletion and its note of the gap did not show the loss. A full disk and an orderly restart did. |
| An interrupted `ledger recover` or `ledger promote` | The rounds that finished lost nothing. One round of each stalled on overloaded cores, and was not traced. |
| Checkpoints | At 16,490 records, gateways with whole, empty and old disks gave the same events. Baselines and flows were not compared. |
| Five ledger members, slow and read-only disks, and flapping links between centres | One run of each at 40 areas lost and altered no record or acknowledged sample. The cores were shared, so the timings prove little, and the rules on alarms and timing that fired were not traced. |
| The EMS outputs under faults | DNP3 and C37.118 kept their promises through 16 kills and pauses. Cuts of the network were not tried. |
| `tcp+udp`, CFG-3 in fragments, and a leap second | Each gave the right answer. |

## Not tried

- A gateway's loop once stood still for a second while it made an event's package, on busy cores. Starting the process that packs it may be the cause.
- [The open ends of 0.7.0](cases-of-0.7.0.md#open-ends) that are not among the known issues.

## After the fixes to 0.7.0

The models that tested those fixes left these leads, each of which suggests a loss or a wrong answer.

Seen once, or only in a test:

- A gateway that restarted just as the ledger returned posted a live swing's alarm as `lapsed`, which 0.7.0 did not. It did not show on a live cluster.
- After an area's pause of 76 s, a swing of 0.05 Hz lacked the pause's first 16 s, as `Pause` starts with an empty buffer.
- A swing of 150 mHz at 0.1 Hz between areas raised false `split` emergencies, as in 0.7.0. Groups at -10, 0 and +10 mHz now raise one too.
- The abrupt ends of two bursts gave a confirmed notice at 0.35 Hz, where nothing swung.
- With faults every 30 to 90 s, a steady poor mode's ambient alarm came 32 to 96 s later than in 0.7.0, in 4 of 12 runs. In one more it never came, and the mode recovered.
- On two of VM4's seeds, the first alarm called a forcing poorly damped, where 0.7.0 called it sustained.
- A forced event's `peak_mhz` took in a fault, with 118 mHz for a tone of 12, as in 0.7.0.
- In a file, a station's first voltage of exactly 0 hid a swing of 3% in its second, as in 0.7.0.
- `Ash Voltage (angle)` before `(magnitude)` was read as kV, with no warning. `Voltage Ash 230 kV` did not join `Frequency Ash 230 kV`, so its line had no power. A sheet `MW` with `ASH P (MW)` made an area `ASH P` beside `ASH`.
- Nodes of 0.7.0 refused a `cluster.json` that the new `up` had written, which may matter for a rollback.
- Under overload, `status --wait` exited with 0 while it printed "not healthy".

Only read in the code:

- `ledger promote` ignores the generation in `founded/`, so on two earlier disks it may mark no loss. The scrub reads no `.snap` file.
- A restored folder of `init` can reach the machines' version with other content, and `--not-yet` would then pass a bundle that they refused.
- A spool notes a gap before it frees any room. On a disk with no free block it may never make room, so new samples stay in memory.
- With no ledger, `backup` copies samples before it checks whose folder it has, so they could enter another cluster's backup.
- `Survey._while_running` drops the looks of `missed_deadline` windows, so an outage of the ledger loses flows and availability whose samples are stored.
- `in_request` gives each database call 3 s, which baselines and reports of a long history may exceed.
- The alarm of a tone that is never certified as forced may turn to `poorly_damped` after a fault, as in VD1.
- A new station that takes over an old one's IDCODE may get its rows of the map.

## From the promise rig, after the fixes

The plans `witness`, `storm`, `no-witness` and `chores` ran at 40 areas, with the seeds 9201 to 9204. The rules of P1 to P7 held. Beside those of known issues, these rules fired, and were not traced.

- `c37-swing` and `ems-differs` expect the notice of the gravest kind, so [OT1's order](bugs/ot1-harmless-tone-in-the-swing-points.md) is the likely cause.
- After steps of the leader's clock, an estimate that was 1.7 s old came as `late`.
- In `no-witness`, one gateway broke the rule for `no_records` in four looks, a tone was published as a mode of 0.15% in one window, and a promotion took 20.5 s.
- `ems-time` fired three times, and `ems-flags` twice.


## From the testers of the second batch of fixes

Models read or saw each of these once, and none was repeated.

- `_plan` could found a ledger just after another keeper has learnt of a history.
- A liar that keeps an unconfirmed event going for 30 minutes may leave a later honest swing unheld. One that is named around an event's peak may stay its first source.
- After a handover between plants, a running event and its alarm name different sources.
- The console reads a mode's shape by today's areas, and its Waveforms view refuses a removed area.
- A held ambient warning is forgotten at any record that does not list its mode.
- Stray rows in a COMTRADE configuration lose its time code, and a multiplier of NaN loses a swing with no word.
- A new limit on a long, busy ledger may hold up a gateway's alarms for some seconds.

## The listed leads that did not become bugs

Two models tried these on the real system, at f6c22258. Most live clusters had four areas and shared their cores, so the timings prove little. Those that repeated have their own files: JE18 to JE20, JE32, JE35, JE38, JS44 to JS46, JS60 and XS18.

| Id | What was tried, and what came out |
|---|---|
| JE16 | Not shown. Of the 14 forced recordings from outside simulators, 13 named the true source and none another, and with the source left out nobody was named. Unstable modes and forgers were not tried. A neighbour of an unmetered source is SG2. |
| JE17 | Not shown. On two simulated grids with local modes 0.06 Hz from inter-area ones, none of 2,270 sure sides was wrong, and 10 of 238 shapes were under 0.8 alike. Models of real grids were not tried. |
| JE25 | Not shown. On a live cluster, 60 mHz began 0.045 Hz from an acknowledged emergency of 25 mHz, in one area or in all. It got its own alarm after 18 to 38 s in 4 of 4 runs. A swing just after a ringdown was not tried. |
| JE26 | No wrong answer. Eight outside ringdowns gave 26 figures, and none misled. The three of WECC gave no figure, and its line trip no withheld mode either. 0.6.0 and 400 areas were not run. |
| JE27 | Not shown. On six grids with five overlapping modes of 13 to 20%, all 79 intervals held, and 5 of 336 windows had `may_be_poorly_damped`. The rest is PC13. |
| JE28 | Not shown. Twenty spans of 12 or 20 s with no ringdown gave no pooled figure. |
| JE31 | Not tried. |
| JE33 | Not shown offline. Leaving out 5 of 20 areas moved 24 figures by 0.22 point at most. Live revisions were not tried. |
| JE34 | Not settled. Three ringdowns of 64 mHz were listed after 7 s, within promise 54, at 20 to 39 mHz, which is about what they had decayed to. The rig's own window was not rerun. |
| JE36 | Not shown. Made-up bursts of frequency on three grids gave no false mode. The real recording was not at hand. |
| JE37 | Noise of 10 mHz in one area gave false `oscillating` notices for about a minute in 2 of 2 runs, but no warning or alarm, so no promise was broken. A ringdown's first notices lay up to 0.06 Hz from a mode. |
| JE39 | Backdated thresholds are UW9, whose case passed once, on shared cores. A gateway that starts an hour into a swing, and an ended alarm's worst figure, were not tried. |
| JS20 | Not tried: 1,000 areas do not fit on four cores. |
| JS27 | In 50 minutes, a busy gateway grew from 86 to 115 MiB, and an idle one from 82 to 106. The rate fell from about 1 MiB a minute to about 0.15, but had not reached zero. No other node grew by over 10 MiB. That shows neither a leak nor a level. |
| JS30 | `ledger lost` beside an old disk lost 10 of 42 served records, and no record named a gap. The manual and promise 78 except this case. A false `--fenced` was not tried. |
| JS31 | Five times, 10 to 50% of the packets at the etcd leader's peer port were dropped for 14 s. The lead moved three times, and no window's word came later than 2.5 s. Slow syncs and long round trips were not tried. |
| JS33 | An upgrade from 0.7.0 with standbys, two centres and a witness lost no window. `drill upgrade` at 20 areas passed, with one window refused as `too_few_areas` while the first machine restarted. Its two areas were silent, f was 2, and one mode lacked their votes. The manual warns of that beyond f/2 areas on a machine. 60 and 104 areas were not tried. |
| JS34 | A receiver that was made to fail until the first carried post got `raised` only under the escalation's `earlier`. No change was lost, and the manual describes that. |
| JS42 | `drill pause-both-leaders` with four faults at 20 areas kept P1 to P7. |
| JS47 | With two disks gone and one bit flipped in the last one's log, `recover` refused and said why. That is beyond promise 3's one bad disk. The other parts were not tried. |
| JS48 | Not tried. |
| JS49 | A gateway started on an empty disk 23 hours later, once before the stores and once after. No answer of `/v1/flows` hid the sealed flow. A lying area is in the manual, and was not tried. |
| JS50 | Not tried. Promise 102 states the release of holds. |
| JS51 | Not tried. The manual states the 1/128, and SX4 is close to it. |
| JS52 | The same as RG1 and WB10. JS46's runs logged the swing once for each gateway. Promise 58 states the 503. |
| JS53 | 200 bad tokens left about 60 entries, as promise 165 says. A known person's refusal just after was still logged. Syslog was not tried. |
| JS54 | A token that was revoked only on a machine worked again once that was rebuilt from its bundle. `token revoke` had said to revoke it in the folder of `init` too. A flood was not tried. |
| JS55 | A new coordinator whose port was taken restarted every 2 s, and the log named the port. The loop's last `status --wait` failed and named the node, which started once the port was free. The areas' count was not tried. |
| JS57 | `status --wait` failed while one store lacked an area's copies. It passed in two looks just after the other two stores reached that area's share, and then failed again as samples waited. Those two had the samples, and no loss was shown. |
| JS58 | Not tried: 100 liars need more cores. |
| JS59 | Not tried: it needs a fleet on separate machines. |

## From the promise rig, at f6c22258

Seven plans ran at 40 areas, with the seeds 9501 to 9509. No record or acknowledged sample was lost or altered. `grey` and `no-witness` were starved of cores. The rules `c37-swing`, `ems-differs`, `ems-time` and `ems-flags` were traced to the rig itself. These were not settled:

- In `long`, a gateway stood still for 1.5 s as two machines restarted, so `overdue` came after 4.64 s. One `late` came after 2.02 s, within 10 ms of a step of the clock.
- In `no-witness`, an "Earlier swing" emergency rose beside the same live swing's alert, and named a liar as confirming it. Nothing had expired by 868 s, and a promotion took 22.1 s.
- In `witness-grey`, the healing of a one-way cut cost up to four windows, as the returning coordinator deposed the leader.
- Ambient records were at times 10 s apart, and not 8.
- A table's OPC UA `StatusCode` column is not used, so its bad samples gave false swings.

## From the testers of the third batch of fixes

Each was seen once, or only read.

- A table's MW of a row a second, beside faster frequencies, gives no power for finding a source, where 0.7.0 interpolated it.
- An alert's frequency wandered during an outage of the ledger, and an emergency rose beside it. When records returned, the emergency lapsed and rose again as late.
- After a restore with `--held-only`, `joined_flows` may replace a period's mean with that of its held part.
- On 3 of 10 healthy grids with a burst, liars gave a passing confirmed alarm that the honest areas alone did not.
- In a starved run of `no-witness` with seed 9601, `/v1/swings` left out an alarm that was up, and one swing had a second alarm for 38 s.

## Verdicts on the arguments that no fix is possible

Each was judged by a model that had not written it.

| Verdict | Bugs |
|---|---|
| Agreed | AD30, AD58, JS18, JS7 for any automatic rule, JS24, AL30, ES63, JE15 and JE29 |
| Agreed in part | AD54 (a ledger could vouch for a disk), AD59 (a restart of the process is a choice), CL6 (a revision could withdraw), JS5, JS6 (only after a reboot), JS11 (an optional hash would help), FC3, PR3 (`founded/` could tell), SG2 (a list of unmetered lines could), VX3 (only for like circuits), VS2 (its bound omits a sudden start) |
| Not a proof | PC7, RB2 |
| The bound is right, but does not excuse what is left | JE1, JE4, JE6, JE42 |


## From the testers of 0.8.0

Of the leads above, those on COMTRADE, OPC UA, dead voltages, slow powers, the held ambient warning, the false `split`, the restored folder of `init` and `--held-only` became bugs, whose ids start with ZA and ZT.
The "Earlier swing" emergency is ZR1. `/v1/swings` rightly leaves such alarms out, which also explains the second alarm of seed 9601.
These were not shown: samples entering another cluster's backup, `promote` on two earlier disks, and a spool with no free block.

Seen, and not traced:

- `drill upgrade` at 20 areas failed once on shared cores, with a breach of P3. On cores of its own it passed, but the order that upgrades all at once lost 10 windows, which is its limit.
- Under overload, `status --wait` twice exited with 0 while it printed "not healthy".
- With `held_bytes` full, an event's samples were deleted. `status` warned, but no alarm rose.
- An area was `silent` in 6 windows across 56 changes of its key.
- After sensors that were an hour ahead had been mended, their areas were still silent 90 s later.
- A tone that began 2 s after a fault gave a confirmed `poorly_damped` event for a healthy mode of 6%.
- Two windows left out an answerable mode of 6.9%, and did not withhold it either.
- An ambient alert cleared after 46 s while its mode stayed at 2.5%.
- A harmonic that lay on a mode got its own alert, so WB9's fix is not settled.
- `test_loads_that_all_grow_change_no_mode` now runs without JE18's hint of a move, so it no longer tests the shipped settings. A tester found that the hint costs as many figures with steady loads.

## Fixes that are left to try

A model that wrote none of the code read the file of each open bug of ranks 1 and 2. For these, nothing had been built against the part that is open, and no proof rules a fix out. Its suggestions are untried.

| Bug | Suggestion |
|---|---|
| JS5 | An operator's command could start a new history at the true time, and name the false span. |
| JS11 | After a loss, an event's id could hold the history's generation. |
| FC3 | While the time is in doubt, a gateway could send no time and name no window. |
| LD1 | A keeper could restart one follower's etcd when a cut heals, while there is a quorum. |
| JE11 | An area could seek a tone in the seconds before the onset. |
| JE12 | The reason could be `too_uncertain` whenever the span holds a second onset. |
| JS16 | `init` could refuse two areas with one port and IDCODE whose hosts it cannot look up. |
| JE32 | Each of two beating swings could take its size and trend from their joint fit. |
| TM24 | A quota that cannot hold 11 minutes of the largest records could be refused. |
| RG1 | A second post could name the logged alarm that it stands for. |
| BK9 | After a loss, a gateway could post the ids that are up, so that a receiver can end the rest. |
| AM1 | Coordinators could keep the gateways' notes on disk until they are logged. |
| JE20 | After uneven jumps, a signal could need more even ones. |

The files of ZR1, ZA11, ZS1, ZI5 and ZX1, which were found just before the release, say that no fix has been tried.

## Seen once

- GC9: after a restart of `up` with no liars, an area was shown as recently excluded, and one area's unconfirmed alarm rose. It did not recur in 9 restarts of `up`, 12 simulated ones, or 26 recordings with a gap of 16 s. In a gap, areas repeat their last swing and their last votes, which may count twice. Nor did it in 24 further simulated restarts of 12 areas, or in 24 cold starts of 0.8.0's `analyze`, 3 s apart through two ringdowns. In the rig, honest areas are excluded for a poor reputation in about 1 window in 250 with no restart, which may explain its first half.
- A gateway that 3,300 clients dial at once stays at a full core, and lets only some of them in. A store that is short of processor time spends a quarter of it on handshakes, and no longer answers the keepers, so a new ledger is not founded. Both were seen [beyond the promised size](where-the-time-goes.md#pushed-further).
- After a cut between two centres heals, about 10 s of the large areas' samples stay unacknowledged while the link drains, and a pair's frames cross it once in each direction. [The long links' page](long-links.md) has the runs.
- On the trap `control_ringdowns`, 94 of 188 modes are answered, where 0.8.0 answers 129. That comes from `FALSELY_HEALTHY`.
- Six of 54 new seeds of [the simulation](simulation.md#what-new-seeds-found) broke a promise, P3, P6 and P7 among them. None has been traced, and one did not repeat from its seed.
- [An independent check](check-of-the-speed-work-after-0.8.0.md) left these untraced, most of them in runs that were short of cores. After a cut between two centres, two downloads from the far gateway gave nothing for 20 s. The lead went back and forth between two coordinators. Six readings of C37.118 or IEC 104 matched no current record. A voter that had only been paused for 40 s rejoined at once. And the *Shift* view calls an alarm acknowledged after it has escalated.
