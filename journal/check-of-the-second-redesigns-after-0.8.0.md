# The check of the second redesigns after 0.8.0

A model that wrote none of the code ran the rig of [the check of 0.8.0](check-of-0.8.0.md), read the tests that had been changed, judged the arguments for leaving grave bugs open, and followed the manual.
It carries on from [the check of the first redesigns](check-of-the-first-redesigns-after-0.8.0.md). Every run is listed, and none was repeated. Promises have the numbers of [the project's list](../tests/drill/PROMISES.md).

## The runs

The rig had the patches for [the one book of alarms](one-book-rig.patch) and for [the swings' odds](swing-odds-rig.patch), and 40 areas on four cores. A run counts as starved if it refused windows as `overloaded`.
Light work ran beside some of them, at the lowest priority.

| Plan | Seed | Commit | Faults | Starved | Promises that the rig called broken |
|---|---|---|---|---|---|
| `chores` | 9101 | 8c5a6f89 | 8 | No | None |
| `pairs` | 9102 | 8c5a6f89 | 5 | No | 60 |
| `drill upgrade` from 0.8.0, at 12 areas | 9103 | 13d1b24a | 57 restarts | No | None. It lost no window one machine at a time, and 4 with the rest at once. |
| `pairs-grey` | 9104 | 13d1b24a | 8 | No | 60, 158 |
| `no-witness` | 9105 | c5ad7278 | 5 | At times: 3 of 307 | 28, 57, 140, 161 |
| `full` | 9106 | 90581ac4 | 76 | No | 15, 20, 27, 28, 140 |
| `long` | 9107 | 90581ac4 | 26 | No | 27, 28, 34, 45, 140 |
| `two-clocks` | 9108 | 90581ac4 | 1 | No | None |
| `witness`, on eight cores | 9109 | 90581ac4 | 5 | No | 28, 140 |

**No run lost or altered an acknowledged record or sample.** P1 to P5 and P7 held in each, and so did promises 36, 37 and 39 to 41 wherever they were tried. The one finding against P6 was the rig's.

### What each breach was

These were the product's.

| Promise | What the history shows | Cause |
|---|---|---|
| 34 | In `long`, a steady tone of 0.561 Hz was published once as a `natural` mode of −0.2%. It had begun 31 s before, and a short circuit came 11 s before. Its alarm stayed an alert. | **SP3, which is newly found.** No node had failed. From the same samples, `analyze` gives it in one window, and that of 0.8.0 in two. |
| 20 | A gateway that started alone, with its clock 40 s behind, stamped its C37.118 frames by that clock. | FC3 |
| 27 | 14 figures were stale, up to 3 s after a fall and 5 s after a recovery. | JE1 |
| 28 | `long` missed 13 of 203 answerable modes, and `full` 5 of 181. All the other runs together missed 7 of 898. | The goal of 1% is missed. |
| 140 | Streams beyond the ledger got 200, during cuts and outages of the ledger. | PC27. They were not traced one by one. |
| 158 | In `pairs-grey`, a machine was cut off 0.06 s after a window's end. Two of its four areas voted by their standbys, and two were `silent`. The window had its estimate, and their swings came in a revision 0.2 s later. | Probably CK20: the standbys are called after 0.6 s, and the leader does not wait for the last f. |

These were the rig's, or are allowed.

| Promise | What the history shows | Cause |
|---|---|---|
| 15 | In `full`, two `: time` lines came 2.8 and 4.8 s old, on one connection. | They came at one instant with four older ones, 6.6 s after a cut, so TCP had held them. The rule excuses only those from before the cut's end. |
| 45 (P6) | In `long`, the reference had a warning of 32.6 mHz for one area, 5 s after a short circuit, and the record had 22.7 mHz. | The reference has only the frequencies. With its lines too, that area's detector gives the record's 22.7 mHz. |
| 57 | In `no-witness`, the two sides of a cut listed one swing under two ids for 5 s. They agreed 2.5 s after the cut. And one post was not in the log. | [The manual](../docs/alarms.md#unrecorded-alarms) allows the second id. The post carried two earlier changes, and the rig does not know such ids (promise 134). |
| 60 | In `pairs` and `pairs-grey`, the receiver lacked one alarm for its first seconds. | The rig's. Its receiver starts once the cluster is healthy, and the post was waiting out the 15 s that the manual allows between tries. |
| 161 | Two windows after a promotion were `overloaded`. | The run was starved then, so this proves nothing. |

Two things broke no rule, and were not traced. In `full`, one revision gave 4.4 ± 0.9% for a mode of 7.1%, which was the only one of 7,419 modes to mislead. In `two-clocks`, one window was refused as `second_camp` with only f liars, before any fault.

## Two new mechanisms

**The hostile budget that rose when areas shared a PMU broke P6 (SP1), and was undone in 9a2c6100.** One liar among ten areas echoed an honest PMU's fingerprint, and the budget went from 1 to 2.
A swing of 40 mHz in two honest areas is a confirmed emergency at 1, and an unconfirmed alert at 2. Liars also added to a group of honest areas that shared a PMU: 4 became 8 among 40 areas.
The drill could not have seen it, since it goes by each record's own budget. Now a fingerprint changes only warnings, so liars gain no more than a false warning, which names them too.

**No way was found for an old disk to vote when a member [rejoins from its old copy](rejoining.md).** The old identity is removed first. The new one is a learner until its committed index has passed one that was read after it was added, and no old copy can have that.
The copy is used only within one ledger and generation, and only if the running ledger holds its newest record. Borrowed entries must continue its log by term and index. This rests on reading, and on the rig's runs.

## The grave bugs that stay

A grave bug may stay after two real attempts, or if no fix is possible. It may move to the README's limits only if the data cannot tell, and the output says so.

| Bug | Verdict | Reason |
|---|---|---|
| AD49 | May stay | It had two attempts, and the members cannot tell a resume from a pause. The new guard only narrows it: the units hide its device, and a member that led at its snapshot needs no election. |
| AD58 | May stay | No fix is possible on one disk, and `status` says so. |
| AD59 | May stay | It had two attempts, and no lost frame was acknowledged. A fix is possible for a restart of the service, though not of the machine. One kill in 12 left a gap that nobody traced. |
| ZR1's remainder | May stay | An area of 0.8.0 sends the same entry for both cases, and the alarm says that it goes by the peak. |
| XI5's remainder | A limit | The frames are the same, and the station is named as unwatched. |
| JS15's and JS16's remainders | **Not limits.** They are known issues again. | The output did not say so, and the data can tell. In 1,000 trials, the third differences of a rectangular copy's angle had a correlation of 0.98 to 0.99 with the original's, and a second PMU's had −0.24 to 0.33. |
| JS12 | A limit | Nothing can ask the provider, and the session shows that it only watches. |
| JS36 | A limit | The client cannot know, and `init --rekey` says what it risks. |
| JS38 | A limit, with a reservation | It gives no wrong answer and loses nothing, and the README now has all of it. But no output shows it, and a limit in etcd would end it. |

## The changed tests

The changes to existing tests and to the drill's checks from c62529b4 to 90581ac4 were read, and compared with their authors' lists. Cases that were only added were mostly not read, and the old tests were not run again.

| Part | Verdict | What was restored after the check |
|---|---|---|
| Samples and the ledger | Stricter. Each range is now judged as a store hears of it, and planted flaws must be caught. It has six seeds, where it had eight. | |
| Alarms and time | As strict. The gateway's tests wait 30 s for each 100 records, and not for all. A late event's size may lie between the prompt event's and its largest notice, so the two are not shown to be equal. | |
| The drill | Stricter for downloads and for promise 40. P4 may now also be met on the samples that the areas had, which is its wording. The checks of "Earlier swing" alarms and of `stream_lost` follow the manual. | A steady swing of up to 21 mHz could go unreported, any nearby alarm excused the end of a confirmed one, and an alarm's own word dated its grounds. |
| The simulation | It has far more faults, on other seeds. **Weaker** in one way: since a seed failed, no gap in an area's frames is drawn under 1.2 s. That failure was a real bug, which is fixed. | The manual now states that limit. |
| Swings | **Weaker.** A rising tone may be `growing` after 22 s, where it had 16. A tone that is turned up may have its new size after 16 s, where it had 10. A slow swing's warning may lapse for 10 s. Ten tests went with the old classifier. | Three known issues' tests can fail again, and AL44's harmonic has a successor. |
| Ambient estimates | **Weaker.** Four cases that passed are now known issues (JE5, JE19, OD1, XM4), and two that failed now pass. | |
| Ringdowns | One test's made-up chance of a fall rose with the rule, from 0.1 to 0.15. The test of a limited first round now compares with a cluster, and not with a solve of its own, which is as strict about that limit. | |
| Trust | **Weaker** for JS12 and JS38, whose tests now ask for less. | The tests of JS15 and JS16 |
| Cost | **Weaker.** A ringdown's window may make 3,400 arrays, where it could make 2,600. A quiet one may make 840, where it could make 780. | |

The rig's patches are as strict as the changed promises allow. The two gaps that the first check found in them are closed.

## As a user

- **A study.** The archive had an hour of four stations in 11 files of two formats, a gap of five minutes and a damaged file. The study named both, and its three modes' dampings were within 0.2 points of the truth in ringdowns.
  Killed after its first part, it refused to be read. Resumed, it printed the same bytes as a run that was not killed. `--settings` listed the new and the changed alarm, and a browser showed them in the console.
- **One text was wrong (SP2), and was fixed in f594c837.** A forcing that three areas reported had an alarm which said, for its whole life, that only one did and that a faulty PMU could be the cause.
- **`ledger start-again`.** The processes of one server had their clocks put a day ahead for 75 s. The command refused before that, and without `--accept-loss`. It then backed up 410 records and set the data aside, and the next `up` recorded again.
- **`init`.** For the example, and for two centres with 1,000 PMUs, its cores, disk and bandwidth agree with the manual. They were not measured. Where four machines can each speak for too many areas, it warns of only one.

## What was not checked

- No run had more than 40 areas, a slow or lossy long link, or an area with several streams. So the stripes of [long links](long-links.md) were hardly tried.
- A study on Dask, or of more than an hour, and `ledger start-again` on several machines.
- `storm`, `grey`, `witness-grey`, `halves` and `changes` did not run. The first five runs came before the last changes to the estimators and the alarms' rules.
- The rig's `doctor.py` was not run on the patched rules.
