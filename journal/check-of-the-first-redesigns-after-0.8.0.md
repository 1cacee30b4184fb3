# The check of the first redesigns after 0.8.0

A model that wrote none of the code checked the tests that the redesigns replaced, ran the rig of [the last check](check-of-0.8.0.md), and used a running cluster.
Every run is listed, and none was repeated on its commit. One further `two-clocks` was stopped before its cluster had started. Promises have the numbers of [the project's list](../tests/drill/PROMISES.md).

## The runs

The rig had [the patch for the one book of alarms](one-book-rig.patch), and 40 areas. A run counts as starved if it refused windows as `overloaded`.

| Plan | Seed | Commit | Faults | Starved | Promises that the rig called broken |
|---|---|---|---|---|---|
| `calm` | 9901 | c6884704 | 0 | No | 28 |
| `long` | 9902 | ad4262f3 | 26 | No | 20, 26, 27, 28, 57, 59, 61, 66, 140, 143 |
| `full` | 9911 | 60c19f28 | 77 | Yes | 11, 15, 16, 20, 21, 27, 28, 39, 40, 49, 50, 61, 66, 140, 143, 152 |
| `long` | 9912 | 60c19f28 | 26 | Yes | 11, 21, 27, 28, 57, 59, 61, 66, 140, 152 |
| `chores` | 9913 | e3600c98 | 8 | Yes | 11, 20, 21, 28, 37, 40, 66, 143, 152, 218 |
| `two-clocks` | 9915 | c62529b4 | 1 | No | 28 |
| `pairs`, `no-witness` | 9914, 9916 | c62529b4 | | Yes | Stopped before their ends, with no verdict |
| `drill upgrade` from 0.8.0, at 12 areas | 9903 | 40fb06e7 | | Not known | It stopped after the upgrade, as its own `init` lacked `--separate-areas`. A later commit adds that. |
| The same | 9918 | e3600c98 | | Yes | It stopped halfway through the upgrade, with the ledger timing out. |

**No run lost or altered an acknowledged record, or a sample within its retention.** P1, P2 and P4 held in each that was judged.

The checker put three runs on eight cores, which was too many. In the second `long`, the median estimate took 0.38 s at first, and about 2 s once the third run had begun.
So the starved runs prove nothing about 11, 16, 21, 28, 40, 66 and 152. Whether the fitted models also make a node dearer was not measured.

### Breaches that the check of 0.8.0 did not have

| Promise | What the history shows | Cause |
|---|---|---|
| 57, and with it 51 | In both `long` runs, a gateway restarted with an empty disk while the ledger had no quorum. For over 40 s it lacked a logged alarm, and it paged that swing under a second id. | Gateways no longer pass notes. "Read the alarms without a quorum, and keep the time behind slow links" came later, and no `long` has run on it. |
| 61, `no-records-alarm` | A restarted gateway's `/healthz` failed for 14 s unstarved, and for over 20 s starved, with no `no_records` up. | `/healthz` now waits until a current record is judged, and the alarm only until one arrives. |
| 61, `outage-lost` | After a blackout of over 20 s, in both starved runs, the log had a `no_records` only from the restart on, and none for the blackout's span. | Probably a gateway's own alarm, being up, keeps the outage from being logged from the records. |
| 49 | In `full`, an ambient alert of low damping, with a range of 1.9 to 6.7%, stood for 30 s on a mode of 8.5%. That mode had been at 2% until about 4 minutes before. | Not traced |
| 50 | In `full`, a tone of 2.43 Hz and about 30 mHz lasted 29 s in an area that was cut off. The revised records list it, but only as `oscillating`, and no alarm rose. | Not traced |
| 26 | In the first `long`, one window gave 7.7 ± 0.6% for 5.8%, in both its versions. | That was before the fitted error model. None of 3,079 modes misled after it. |
| 40 | In `full`, one machine's four areas had 35 to 41 s that were never acknowledged, around a kill that emptied its disk. | Probably its starved restart. In `chores`, the last range was 0.2 s late. |
| 37 | In `chores`, the oldest second of four replays lacked up to five frames. | The rig's. Those samples were 750 s old with a retention of 200 s, and the rule excuses only a second that has wholly expired. |

Promises 15, 20, 27, 28, 39, 59, 140, 143 and 218, and the tracebacks under 66, broke under the same rules as [in 0.8.0](check-of-0.8.0.md#what-each-breach-was). Most were not traced again.

## The replaced tests

The deleted tests of known bugs were run unchanged on the new code, where their helpers still existed. The other changes were read, and a changed workload was run in its old form.

| Part | Verdict | What was restored after the check |
|---|---|---|
| The log of alarms | As strict, apart from promises 60, 61 and 155, which changed on purpose, and a gateway that starts in an outage. It no longer knows the shelving or the logged alarms, and those tests have no successor. | The random faults' workload and its check of the level, ZA10's old case, and promise 59's exception |
| Time | As strict, apart from the refusals after a start with no samples, which were dropped on purpose. | A restart of the coordinators alone, and P3 by `overdue` |
| Late reports | Stricter, since they take the real path. The property test lets a late event's peak exceed the prompt one's. ZR1's old case still fails for a report of 0.8.0, which has no windows. | The prompt run's levels |
| Raw samples | As strict, apart from the 15 minutes that a range now waits for a dead stream. The cases of JS9 and JS43 behave as before, but a replay names them. A range passes a second concentrator that is silent for one shipment. | Streams that are ahead, and a stream whose first frames were held |
| Backups | As strict, with `--verify`. | |
| Signals | The old tests of JE14, OU13, VX2, WA11, ZI3, ZI5 and ZT4 pass. XI5's does not. One slow tag's last sample may be 1 MW off, where it was 0.5. | XI5 as a known issue, and the old limit for the other tags |
| Trust | The old tests of JS12, JS13, JS16 and XG4 pass, and AD30 and ZT1 have successors as strict. JS15's does not pass. | JS15's old case, as a known issue |
| Swings | The tests of JE8, XK1 and ZA9 moved unchanged. An alarm with no better reading now ends as `lapsed`, and a harmonic's alert may be listed in its swing's alarm. | |
| Ringdowns | **Weaker.** Two tests of a faint mode's fall (JE1) and one of a burst (CO14) passed in 0.8.0, and now fail as known issues. Another of CO14's now passes. That liars cannot narrow an interval is tested without the fitted model, which breaks it slightly. "95% of ranges lie at a mode" became "at most one does not", of seven. | |
| Ambient estimates | **Weaker.** About a dozen cases that passed in 0.8.0 now fail as known issues, and about as many limits are looser. LI13's votes are less scattered, and with the old ones the mode is withheld. | The old scatter in the test of P4, which passes with it |
| The drill | Its old checks are whole, and it has more. The new check that requests are answered in time leaves downloads out. | |

The rig's patch follows the changed promises, and adds two rules. It is looser than it need be in two places. Unrecorded posts get no check of their order, and any logged alarm at an unrecorded one's frequency stands for it, whatever its level.

## As a user

A cluster of ad4262f3 had six machines on loopback, with TLS, 10 areas and the scenario `forced`. All of this went as the manual says.

- The areas of four machines ran as another user, which could read only those areas' keys.
- The ledger's members were cut apart for 62 s as a swing began. The webhook got its alarm as unrecorded, and then as logged under the same id. Afterwards the receiver held what the gateway listed.
- `backup`, `backup --verify`, `restore` and a further `backup` exited with 0. A replay had the same bytes from the command, from the API and after the restore.
- After the restore, a stream that resumed from a lost id got 409. The lost alarm expired at the receiver. One that had ended since the backup was posted as up for 10 s, and then cleared.
- 25 routes of the API and the console answered 200. The source that three swings were given was the true one.

One text was wrong. A pure tone of 0.405 Hz was said to have a harmonic at 0.81 Hz, where a mode of 0.798 Hz rang after short circuits. Release 0.8.0 says the same of those samples.

## What was not checked

- No run of `full`, `long` or `chores` on the last commits was unstarved. `pairs`, `no-witness` and the upgrade from 0.8.0 have no verdict, and `pairs-grey` did not run.
- The tests that changed in c62529b4 or later were not read.
- The cluster that was used by hand came before the fitted models and a replay's remarks. No browser opened the console.
- No run had more than 40 areas, or an area with several streams.
