# The rig's check of the one book of alarms

The model that finished [the one book of alarms](one-book.md), [late reports](late-reports-unchanged.md) and [the records' time](never-past-the-samples.md) ran the rig of [the last check](check-of-the-first-redesigns-after-0.8.0.md), one plan at a time on four cores. So this check is not independent.
Every run is listed, and each seed was new. One `full` was stopped after two minutes with no verdict, as its copy of the code had been taken in the middle of a rebase. Promises have the numbers of [the project's list](../tests/drill/PROMISES.md).

| Plan, at 40 areas | Seed | Commit | Faults | Windows `overloaded` | Promises that the rig called broken |
|---|---|---|---|---|---|
| `long` | 10201 | 21a2eff0 | 26 | 0 | 27, 28, 45, 59, 66, 140 |
| `full` | 10203 | b9aa7912 | 78 | 0 | 20, 27, 28, 140 |
| `no-witness` | 10204 | 42aca57a | 5 | 2 of 337 | 26, 28, 45 and with it 161, 140 |
| `two-clocks` | 10205 | 9a8367f1 | 1 | 0 | 28 |
| `long` | 10206 | 889e34ff | 26 | 0 | 26, 27, 140 |
| `calm` | 10207 | after 889e34ff | 0 | 0 | None |
| `no-witness` | 10208 | after 889e34ff | 5 | 2 of 351 | 57, 58, 59, 140 |

P1 to P5 and P7 held in each, and so did promises 11, 15, 39, 40, 49 to 51, 60, 61 and 143, which the last check had found broken.

## What each breach was

| Promise | What the history shows | Cause |
|---|---|---|
| 20 | A gateway that started alone, with its clock 40 s behind, stamped its C37.118 frames by that clock. Their points were invalid. | FC3. Its streams no longer break 15. |
| 26 | One window gave 11.3 ± 1.2% for 6.5%, in each of its versions, 7 s after a short circuit and beside a tone. In the second `long`, one gave a mode of 9.9% at 1.76 Hz, where there is none. | The estimator's, and not traced. P4 held in both. |
| 27 | Figures were stale for up to 7 s after a step of the damping. | JE1 |
| 28 | Up to 5% of the answerable modes were missed, and 12% in `no-witness`, which had the overloaded windows. | The goal of 1% is missed. |
| 45 (P6), twice | A record lacked a warning that the reference has for one area, 13 and 11 s after a short circuit. | The rig's. Its reference has only the frequencies. From that area's whole frames, `analyze` gives what the record has: 20.4 mHz at 0.47 Hz in place of 0.43 Hz, and 8.5 mHz in place of 13.9. |
| 45 (P6), once | The same, 21 s after a short circuit, where the whole frames do give the warning, of 12.3 mHz at 0.41 Hz. | **Not proved.** The area's report reached the record, with a swing at 0.48 Hz. Standbys were standing in after a cut, and the area's live figures differed from `analyze` in the window before too. No client sees an area's own report. The simulation does, and checks P6 by it. |
| 57, 58 | While the centres were cut apart, the gateway without a ledger lacked an acknowledgement that the others had logged, for 18 s. For 3 s it listed a swing as unrecorded, under another id. | It could not know, and [the manual](../docs/alarms.md#unrecorded-alarms) allows the second id. The rules do not excuse a gateway that is cut off. All agreed within 4 s of the cut's end. |
| 59 | Shelved areas raised four alerts, which ended as `shelved` 2 s later. | They were for windows from before the shelving, as [the manual says](../docs/alarms.md). The rig's rule now allows for that. |
| 66 | Two tracebacks, as a paused gateway resumed. | The IEC 104 library logs one when its test frame finds that the master has left. That line is now dropped. |
| 140 | A stream beyond the ledger got 200, on a gateway that had no ledger. | PC27 |

## The rig's rules

[The patch](one-book-rig.patch) is stricter in two places. Each gateway's unrecorded posts must keep their order and their bodies. And a logged alarm stands for an unrecorded one only if it is as high, and as confirmed.
`doctor.py` planted 7 breaches of the changed rules in the history of `calm`, and all were caught.

## The simulation

`tests/simulation/test_one_book.py` has one seed of each case, and these were further ones. Seeds 1, 101 and 102 were looked at while the cases were written.

| Case, on seeds 201 to 211 | Result |
|---|---|
| Three drawn faults during two swings, and then a restore of the ledger | A minute later, the receiver and both gateways held the same alarms in all 11. |
| Some areas' reports come 80 s, 13 minutes or 58 minutes late, of 4 or 10 areas | The alarms' highest level was the prompt run's in all 11. The event's size was the same in 4, up to 2% larger in 5, and 6 and 19% larger in the others. Seed 211 first failed, as the case sought the prompt run's notices too near the tone. |
| Every machine's clock is wrong by up to an hour, most of them alike, with restarts | None of 685 records came before its window's last frame could have. The earliest was 0.094 s before its window's end, where the rule allows 0.1 s. |

The simulation's own new seeds also found that a coordinator without peers let the areas' slow votes walk its time back by 1 s, a little at each vote. That was fixed with [SI1](bugs/si1-slow-links-set-the-time-back.md).

`bench adversary --seed 10300 --stories 12 --trials 6` found no violation in 2,160 windows.

**Late sizes are not equal, and cannot be.** A fit that finds a steady tone takes its first swell out of the event's size, and a window that lacked its areas has no fit. So the late event has the largest notice's size: 20.3 mHz for 17.3 at seed 102.
The case therefore asks for a size between the prompt event's and the prompt run's largest notice. Healthy ringdowns are left out of it, for the same reason.
