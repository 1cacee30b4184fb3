# The check of the redesigns of 0.7.0

A model that wrote none of the code checked the redesigns while they landed. It ran the promise rig, tried a running cluster as a user, read most of the new modules, and compared every changed test with 0.6.0's.
[The last check of 0.6.0](final-check.md) is the baseline. Each run was made once, and all are listed.

**No run lost or altered an acknowledged record, lost a sample within its retention, or broke P4's bound.** Two bugs are open (CK1 and CK2), and several tests of the withholding rules are looser than in 0.6.0.

## Runs of the rig

Each had 40 areas and seed 1. The check of 0.6.0 gave each run three cores. Most of these had two, and shared them with the checker's own scripts.
Most refused some windows as `overloaded`, so their verdicts on 11, 21, 28 and 66 prove little.

| Plan | Commit | Cores | `overloaded` | Broken promises |
|---|---|---|---|---|
| `full` | 37430588 | 2 | 17 of 600 | 11, 15, 20, 21, 27, 28, 39, 53, 57, 140 |
| `chores` | 37430588 | 2 | 9 of 321 | 11, 28, 53 |
| `two-clocks` | d0b93c15 | 2 | 7 of 167 | 28, 140 |
| `grey` | d0b93c15 | 2 | 6 of 358 | 21, 27, 28, 45, 53 |
| `known` | d0b93c15 | 2 | 4 of 222 | 28, 52, 53 |
| `switch-down` | d0b93c15 | 2 | 0 of 141 | 28, 140 |
| `survivors` | d0b93c15 | 2 | 2 of 240 | 140 |
| `lossy-etcd` | 0.6.0 | 2 | 0 of 119 | 28 |
| `lossy-etcd` | d0b93c15 | 2 | 0 of 142 | 21, 28, 140 |
| `long` | f9436451 | 4, shared with the next | 3 of 640 | 11, 27, 28, 37, 39, 60, 140 |
| `chores` | 8db99638 | the same 4 | 10 of 324 | 28, and the rig failed |
| `storm` | 8db99638 | 4, shared with the next | 22 of 373 | 21, 27, 28, 45, 53, 140 |
| `full` | 8db99638 | the same 4 | 17 of 504 | 11, 15, 20, 21, 27, 28, 39, 40, 45, 53, 60, 140 |

In the second `chores`, slow restarts put the rig behind its plan. It tried to flip bits on a store that it had emptied a second before, and found no file. Its other faults were judged.
The fix of LG56, and the last changes to naming sources and to wandering fast swings, landed after 8db99638. None of these runs has them.

### How the rig was adapted

No rule was changed. In a copy of `requests_made.py`, the webhook's receiver takes `earlier` out of each post, and logs each change in it, and then the post's own, as an entry with the post's status.
Each entry's hash is that of the change alone. The header `Idempotency-Key` is compared only with the post's own id. Without this, the rig reports a false `webhook-lost`.

`lossy-etcd` is a new plan: `Plan(4, ([(0, 29, "lossy_etcd_leader", 30), (2, 13, "lossy_etcd_leader", 30)],))`.

### The rules that failed

| Promise, rule | New? | What the history shows |
|---|---|---|
| 21, `failover-missed` in `grey` | Yes: LG56 | etcd kept a leader that lost a fifth of its packets, and 9 of 15 windows missed their deadline. Side by side, 0.6.0 missed 0 of 30 and d0b93c15 missed 4. Its fix was not checked here. |
| 60, `webhook-differs` | Yes: [CK1](bugs/ck1-one-id-two-posts.md) | A gateway that had lost its disk posted one id with two bodies. |
| 45, `swing-missing` in the second `full` | Perhaps: [CK2](bugs/ck2-cut-off-reports-not-added.md) | Eight windows never got the reports of an area that had been cut off. |
| 53, `record-source` | Probably | In six runs, 14 of 592 namings were a wrong area, each just after a fault. They are four windows, in several versions and runs. The rules for a source were made stricter afterwards. No alarm named a wrong source. 0.6.0 passed `known` on the same seed. |
| 39, `never-expired` | Yes | About 26 of 40 areas kept samples for too long. A store had started with its clock a day ahead, and noted its batches as backlog: in the first `full`, all 9 areas with no home on it expired on time. The notes were then shortened, and the rule still fails, as a note lasts for at least one more file of ten minutes. |
| 57, `alarm-hidden` | Not seen in 0.6.0 | Two of 2,730 answers in the first `full`, and none in any other run. One gateway had been cut off for 3 s, and was not `blind` yet. The other had been back for 0.6 s, and lacked a new alarm for under a second more. Each showed another alarm, and neither said `well`. |
| 37, `replay-hole` | The rule's own race | One replay of samples that were 800 s old lasted 18 s, as its gateway was paused. The first 46 s expired meanwhile, rightly, and were left out. The rule excuses an expiry only if the answer is an error. |
| 40, `never-acknowledged` | Probably starvation | In the second `full`, a machine of four areas was restarted twice, on full cores. Their samples began again after 22 to 31 s, which is more than the rule allows. |
| 45, `swing-missing` in `grey` and `storm` | Not known | The reference read 64 mHz for a tone of 20 mHz just after a fault, and the record had 21. In two runs of 20 areas by others, the reference gave one area's notice of 4 to 5 mHz that the record lacked, while it mostly published that mode. The reference has no currents. |
| 52, `alarm-stuck` | Starvation | Areas were slow to start, so `unseen` rose, and it cleared after its usual 30 s. The rule allows that only after a fault. |
| 27, `stale-damping` | No: ES1 | In all 37 stale figures of the first `full` and of `grey`, `describes_until` lies before the change. The rig does not read that field yet. |
| 15, `wrong-time`; 20, `c37-time` | No: PC26 | There were 9 and 805, where 0.6.0 had 10 and 814. |
| 11, 28, 140, and 21 in `full` and `storm` | No | 0.6.0 failed them too: full cores, the missed goal for answers, PC27, and overlapping faults. The 8 breaches of 21 each came during two or more faults, and were not traced further. |

A run of `long` with 20 areas, by another model, broke `p4-bound` twice. That was the rig's reference: it uses drafts, and the two versions were a refit of the whole window.
The honest areas alone give 5.72% from drafts and 7.03% from whole windows, against the published 6.61%. The rig needs a reference from whole windows for refits.

Side by side in `lossy-etcd`, the median delay was 0.74 s for 0.6.0 and 1.07 s for d0b93c15. That is one pair on full cores, but the areas' processor time should be measured.

## As a user

| Trial | Commit | Result |
|---|---|---|
| `drill upgrade` from 0.6.0, with 10 areas | 44f2e188 | It passed. The upgrade in turn lost no window, and that of many machines at once lost 6. |
| The same | aa753d5c | It passed. They lost 0 and 2. |
| `drill pause-both-leaders --areas 10 --faults 8 --seed 61` | 458b3194 | It passed. An earlier report of a P4 breach in its first window was not reproduced, and is not explained. |
| `up` with the scenario `converter` | 458b3194 | The swings at 8, 19 and 23 Hz and in voltage alone each raised an alarm. The two events that were read had the true sizes. |
| The same, killed, with two ledger disks, a store's and a gateway's deleted; then `ledger recover` | 458b3194 | It had a quorum in 5 s. The records and the replay that were compared were the same, byte for byte. |
| `map`, then `up --streams`, on a concentrator that rescaled stations four times, swapped two and hung up | 458b3194 | No value in the replayed waveforms was wrong, and the map's reversed sign held. A second change under a raised bit was followed by five windows of `disturbance_in_progress`, which fits CL6. One frame could not be divided, and its alarm said 0.4 s. |
| `analyze` on 23 tones of 0.25 to 45 Hz, in four quantities, at 10 to 120 rows a second; and on two cases of switching | 5779f95b and later | Each tone was named, and none was fitted as a mode. The sizes were within 1%, but for three: 1% of voltage at 4.5 Hz in 10 rows a second read 0.67%, 30% read 27%, and 6 Hz of frequency read half. Switching gave no notice. |

The ambient tracker was only read, and no trial here tests its figures. The time follower was tested only by the rig's wrong clocks.

## Finds from reading

| Find | State |
|---|---|
| A map's row for a station named `2` also matched the station whose IDCODE is 2, and a pattern skipped namesakes. Each gave a wrong sign silently. | Fixed |
| The event of a swing in MW or Mvar alone had a wrong `peak_at`. | Fixed |
| A status alarm that named an area never cleared once that area had left the cluster. | Fixed |
| One refused post of 50 changes held up all later changes of its alarm. | Fixed |
| After an upgrade, a backlog that 0.6.0 took under a raised `backlog_s` expires early. | The changelog gives the step. |
| After one failed post, a webhook receiver that was written for 0.6.0 can miss a `raised`, which comes only under `earlier`. The rig saw it happen. | It is by design, and the changelog says so. |

These fixes were taken from their commits, and their cases were not run again.

## The changed tests

A script compared every test function and helper of 8cd2ecb0 with its new form. **No seed, workload or time limit of a fault test was eased, but for the ledger's election timer, which the product itself has lengthened.**
Most deleted tests went with their mechanism: the keepers' elections, markers of stops, held frames, copies of alarms, and peers before 0.6.0.

Two losses were found and put back: the test of a leader that hears nobody, and the assertion that a restore reports no loss.
Three small changes were not listed by their authors, and are harmless: a wait in `test_held_room.py`, one case of `test_stamps_that_cannot_be_right_do_not_stretch_a_batch`, and the case `absent at first` of CL6, which was dropped.

**These are looser than in 0.6.0.**

| Test | What now passes | Evidence for it |
|---|---|---|
| Two neighbours that fade into one peak (deleted) | Its made-up votes are published as a mode that the grid lacks. | Its author rebuilt the story as a benchmark, with no wrong reading in 482. The test has since been put back as an expected failure of PC13. |
| A rough peak beside a louder mode (ES83) | All three old cases are published. | Likewise, with no wrong reading in 488. Stale figures went from 3 to 4 in 259 windows. |
| A faint, rough mode; two tests of rough modes that most areas lack | The errors that are withheld went from 1.3 to 1.6, from 1.0 to 1.3, and from 1.2 to 1.8 points. | The stricter limit cost answers, and prevented no wrong one in its author's runs. |
| Weak signs of a fall; the hold of three windows; the veto of a failed check | Weak signs carry no warning flag, and a mode returns as soon as its signs end. | It is the new design of the rules. |
| ES1, AD15, ES45 and PC50 | Each now asserts that the limit is stated, and not that it is gone. | The promise is weaker, and says so. |
| PC36, with an outward lag and a right clock | The gateway is ahead by the lag, and says that its time is in doubt. It used to be right. | It is the price of not trusting the machine's clock. |
| The drill's P3 (UP4) | `late` under 4 s passes on a connection that began over 3.5 s after the window's end. | It is sound: the gateway had called that window overdue before the client came. The check is blind only to that half second, and a test stands on each side. |
| The drill's P4 during an upgrade (UP3) | A breach counts only if the old release's estimator confirms it. | It applies only until the last machine is upgraded. A new leader's breach in that time could pass. |
