# The check of release 0.9.0

A model that wrote none of the code recorded what clients sent and got back while nodes failed, and judged that against [the promises](../tests/drill/PROMISES.md). Every run is listed, and each had a new seed.

**No run lost or altered a record or a saved sample, gave a window two records, or left a window without a word for 4 s.** P4, P6 and P7 held. A damping is still published at its old value for some seconds after it changes (JE1).
Of the 269 promises, 72 can be broken by a listed bug or miss, however rarely. The check also found one old bug that had come back, [UW8](bugs/uw8-own-limits-ignored.md), which is now fixed.
Two lesser ones, JE43 and JE48, [show again](#the-old-bugs-cases) on some grids, and are not fixed.

## The runs

The rig is that of [the check of 0.8.0](check-of-0.8.0.md), and is not in this repository. It runs a real cluster with TLS, in which each machine has its own network namespace and clock, and a tenth of the areas are faulty.
It had the patches for [the one book of alarms](one-book-rig.patch), [the swings' odds](swing-odds-rig.patch) and [long links](long-link-rig.patch), with the last one switched off. No rule was changed for this check.

Each run had cores of its own, apart from some minutes in which we traced earlier runs or set up a checkout beside it. A run counts as starved if it refused windows as `overloaded`.
A cluster of 40 areas used 2.2 to 3.4 cores, with the rig's clients and references.

These had **6d85bb8a**, the commit at which the code was frozen. All but the first had 40 areas.

| Plan | Seed | Cores given, and used | Faults | Starved | Promises that the rig called broken |
|---|---|---|---|---|---|
| `full`, with 400 areas and 1,000 clients | 9901 | 12, 8.8 | 82 | No | 15, 20, 27, 28, 61, 140, 143 |
| `witness` | 9902 | 4, 3.2 | 5 | 1 window of 275 | 28, 140 |
| `witness-grey` | 9903 | 4, 3.4 | 5 | No | 140, 160 |
| `pairs-grey` | 9904 | 4, 3.1 | 8 | No | 45 |
| `long` | 9905 | 3, 2.2 | 26 | 1 window of 502, while the rig held its samples up | 27, 140 |
| `chores` | 9906 | 3, 2.5 | 8 | No | 28 |
| `calm` | 9907 | 3, 2.3 | 0 | No | 28 |
| `no-witness` | 9908 | 4, 3.1 | 5 | No | 140 |
| `pairs` | 9909 | 4, 2.9 | 5 | No | 26, 28 |
| `halves` | 9910 | 4, 3.0 | 2 | No | None |
| `changes` | 9911 | 4, 2.5 | 5 | No | None |
| `drill upgrade` from 0.8.0 | 9912 | 3, 2.0 | | No | None of P1 to P5. It lost no window one machine at a time, and 6 with the rest at once. |
| `grey` | 9913 | 3, 2.3 | 11 | No | 27, 28, 45 |
| `storm` | 9914 | 3, 2.5 | 73 | No | 27, 45 |
| `two-clocks` | 9915 | 3, 2.3 | 1 | No | 28, 140 |
| `known` | 9916 | 3, 2.3 | 4 | No | None |

These had other commits, and 40 areas. None was starved. The counts further down leave them out.

| Plan | Seed | Commit | Cores given, and used | Faults | Promises that the rig called broken |
|---|---|---|---|---|---|
| `no-witness` | 9304 | b56f6088 | 4, 3.2 | 5 | 28, 58, 60, 140 |
| `two-clocks` | 9306 | b56f6088 | 3, 2.4 | 1 | 140 |
| `chores` | 9307 | b56f6088 | 3, 2.4 | 8 | None |
| `pairs` | 9308 | b56f6088 | 4, 3.4 | 5 | 28 |
| `storm` | 9309 | 58a8d0f9 | 3, 2.3 | 73 | 26, 27, 140 |
| `storm`, after the last fixes | 9917 | 127bafdd | 3, 2.5 | 75 | 27, 140 |

Three first runs, with the seeds 9301 to 9303, were stopped with no verdict. By a mistake of ours they had the long link switched on, and they were starved. A trial start of `drill upgrade` was stopped after 100 s.

## The verdicts

Each cell gives the breaches, and the number of cases that were judged.

| Promise | What was judged | 400 areas | The 14 runs of 40 areas | Verdict |
|---|---|---|---|---|
| P1 | Records that name their window, version and areas | 0 of 779 | 0 of 6,429 | Kept |
| | Lookups of a record that had been served | 0 of 5,351 | 0 of 39,722 | |
| P2 | Versions and sequence numbers with one content | 0 of 1,558 | 0 of 12,858 | Kept |
| P3 | Words that were due within 4 s | 0 of 362,069 | 0 of 288,478 | Kept |
| | Estimates that were fresh, or marked as late | 0 of 373,337 | 0 of 398,798 | |
| | Records in order | 0 of 781,801 | 0 of 1,042,444 | |
| P4 | Modes beside the honest areas' own | 0 of 1,268, at most 0.33 point off | 0 of 9,392, at most 0.90 | Kept |
| P5 | Replays | 0 of 917 | 0 of 6,153 | Kept |
| | Seconds of an area's frames, byte for byte | 0 of 54,571 | 0 of 438,466 | |
| P6 | Honest warnings that a record must have | 0 of 177 | 8 of 790, all the rig's own | Kept |
| | Revisions that keep their notices | 0 of 171 | 0 of 2,186 | |
| | Looks at a swing that must have an alarm | 0 of 384 | 0 of 2,517 | |
| P7 | Confirmed warnings that an honest area backs | 0 of 388 | 0 of 1,622 | Kept |
| | Confirmed alarms with a true cause | 0 of 7 | 0 of 26 | |

At 400 areas, the 40 faulty ones poisoned the rounds, sent decoys or claimed calm. The attacks that hide or inflate swings ran only at 40 areas.

| | 400 areas | 40 areas | Goal |
|---|---|---|---|
| Answerable modes that were answered, with one machine harmed at most | 114 of 125, or 91% | 2,349 of 2,382, or 98.6% | 99% |
| Published modes that mislead, apart from those just after a step in damping | 0 of 1,311 | 3 of 9,975 | 0.1% |
| Median delay of an estimate | 0.43 s | 0.16 to 0.30 s | |

The check of 0.8.0 answered 84% at 400 areas and 92% over all, on other seeds.

| Verdict | Promises |
|---|---|
| Kept in the rig or the upgrade drill, as far as those try them (43) | 1, 2, 4 to 10, 13, 14, 16 to 18, 25, 31, 37, 39, 41, 44, 47, 48, 57, 58, 60 to 62, 65, 67, 68, 71, 72, 98, 111, 136, 143, 152, 154, 156, 159, 165, 204, 218 |
| A listed bug or miss can break them (72) | Those with ids in brackets in [the list](../tests/drill/PROMISES.md). The runs met a breach of 15, 20, 26 to 28, 140 and 160. |
| Not checked here (6) | 69, 70, 81, 100, 149, 163 |
| Withdrawn, with an upgrade step (1) | 174 |
| Left to the tests, which this check did not run (147) | The rest |

## What each breach was

These were the product's.

| Promise | What the history shows | Cause |
|---|---|---|
| 27 | 28 of the 31 figures in the 20 s after a step in damping were the old ones. They came up to 5 s after a fall, and 7 s after a recovery. With seed 9309, one came 7 s after a fall. | JE1 |
| 26 | One window, in three versions, read a mode of 6.3% as 3.2%, 9 s after a short circuit and beside a tone. Seed 9309 had four such figures in 757. The honest areas' own result was the same in all but one, where it had none. | Probably PC13 and ES3 |
| 28 | 44 answerable modes were missed, 24 of them as `too_uncertain`. | The goal is missed. |
| 140 | 62 streams that resumed beyond the ledger got 200, during cuts and outages. | PC27 |
| 20 | A gateway that started alone, with its clock 40 s behind, stamped 737 frames with that time. None had a valid point. | FC3 |
| 15 | One estimate that was 2 s old came as `late`, at the moment when its gateway's clock stepped by an hour. That errs on the safe side. | Not traced. It is [a lead](leads.md). |
| 160 | While the main centre was paused, one area's samples were saved only up to 12.7 s before, where the manual says about 7. None was lost. The other 140 looks were in time. | Not traced. It is a lead. |

These were the rig's, or are allowed.

| Promise | What the history shows | Cause |
|---|---|---|
| 45 | Eight times, the rig's reference had an area's warning that the record lacked, or had smaller. | The reference has only frequencies, and a roster without the faulty areas. Those areas were analyzed again from their whole frames, with the true roster, and then gave no such warning either. With the reference's input, they did. |
| 20, 143 | One C37.118 frame had the swing of a window's version 2, a second after version 3 was out. | That gateway was 2 s behind, and the record was still current. |
| 61 | A gateway that had just started gave 503 for 12 to 14 s, with no `no_records`. | It was still judging the records that it had missed, and said so. |
| 58, with seed 9304 | A gateway listed an alarm as unacknowledged, 0.6 s after another had answered. | With no witness, a gateway that has unrecorded alarms answers from its memory. The manual now says so. |
| 60, with seed 9304 | The receiver lacked an alarm for its first 10 s. | The rig's receiver had only just started, and the post was waiting to be tried again. |

The last check saw six odd readings of C37.118 or IEC 104, and 38 changes of leader, on starved cores. Here there was the one reading above, in about 74,000. In the five runs whose faults spare the coordinators, the leader never changed.

## The old bugs' cases

67 bugs of rank 1 from release 0.7.0 have a case. They ran on 6d85bb8a, each on one to three cores of its own. **61 pass.**

| Case | Outcome | Why |
|---|---|---|
| JE1, JE4, JE6 | They show, each on one of two seeds. | They are [listed misses](../docs/misses.md). JE6's case passed on 0.8.0. On JE4's seed 3, a safe figure stands for 116 s after the fall, where 0.8.0 stopped at 44 s. |
| JS21 | It shows. | [As on 0.8.0](cases-of-0.8.0.md), it wants room that the small areas will need. |
| PR1 | No verdict | As on 0.8.0, it waits for something that is now refused (JS24). |
| LS1 | One of its two cases shows, in both of two runs. | The cause is the case's clock, which runs 200 times fast. See below. |

**UW8 had come back.** A named mode that alerts under 2% rang at 2.6%, and raised an emergency for 38 s. The areas were sure of the swing before they gave a damping for it, so the rule for one window fired without the mode's own limits.
Its unit tests did not catch that. 9280ce83 fixed it, and the case passes again.

**LS1 looked as if it had come back,** since full stores never emptied. A full store ages its samples by the batches that it turns away, and bridges gaps of up to 60 s. Since 7c6ff128 it is offered one batch every 5 s, which the fast clock makes 1,000 s.
The case passes with that commit reverted. It also passes on the release with the bridge made 200 times as long. Nobody has run it in real time.

**41 cases of rank 2** also ran, in the time that was left. 36 pass, and LY6 and LY7 were stopped after three minutes with no verdict. Three show, though they passed on 0.8.0.

| Case | What it shows | Beside 0.8.0 |
|---|---|---|
| JE47 | Two close modes of 3% raise no ambient alarm, on both seeds. | It is a listed miss. |
| JE43 | A plant's burst in a healthy ringdown leaves a false emergency up. That follows from CO14's wrong damping. | 1 of 20 grids, where 0.8.0 has none |
| JE48 | While a mode slides under 3%, its ambient warning is taken back for some records. | 2 of 5 grids, where 0.8.0 has none. It was not traced. |

The cases needed [a patch](old-cases.patch) for three changes that the changelog names: the `+areas` bundles, `trusted_sources` and `distinct`. It makes `init` and `up` keep the areas in their machines' bundles, and act as if both keys were set.
LY3's client now dials again, since a gateway that has just started closes its stream once. Without that, it heard nothing and showed its bug.

## The manual's promises

The first draft of the new manual had dropped about 20 promises, with no change in the code, and the README had dropped three clauses of P1, P3 and P4. They were put back in 56f9f458 and 9873f4d5.
Five are weaker than in 0.8.0, each with a step in the changelog: 31 (more votes), 52 (`lapsed`), 91 (ranges beside a dead stream), 155 (unrecorded alarms are not logged) and 174.

## The changed tests

Every change to an existing test or check from ebbf59c5 to 127bafdd was read, apart from moves and renames. No further fault was planted, but the authors' own planted faults were read.

| Change | Verdict |
|---|---|
| P7's check lets another honest area give an alarm its size: one that is undecided in the first 4 s (5405102e), or one that warns of a milder kind (ee020f79). | **Weaker,** and both came after a seed had failed. The kind and level still need their own reports, so no faulty area gains. [The proofs](../docs/proofs.md#what-the-proofs-do-not-cover) now state the exception. |
| P7's check takes a sure fall as grounds for an uncertified alert, and a new swing within its own width (5405102e, 65f49886). | They follow what the manual already allowed. |
| P6's check owes a shelved alarm the level at which it rises again (ba8a815f). | It spares only that case. |
| The references of P4, and of promises 40 and 50 (5405102e), and each stream's own rate in the endurance trial (6fbc6d2d) | As strict |
| One alarm for a swing that stands out in one area (58a8d0f9) | As strict, for the new rule |
| The model of a shared link (9d0f8c36), and the drill's read-back (75aa90c8) | Stricter. The link's constants were tuned on that model. |
| Tests of peers before 0.8.0, the manual's examples, the screens' wording, and a paused etcd (be9dcae5) | As strict, or deleted with the code that they tested |

## As a user

This was `up` with 10 areas. The Python client's modes had as many rows as the API, and its samples were the simulator's to a millionth of a hertz. Planners' tables of the true modes were inside the intervals, and tables with 4 points more had "too much damping".
The associations said `not_enough_history`, and named each of three bad SCADA files.

Four small faults were found and fixed. The manual's first example failed for most ringdowns, a reversed span gave no alarms instead of an error, NaN gave a traceback, and shape columns that named no area were ignored without a word.

## What was not checked

- 1,000 areas, long links, `full` at 40 areas, and real machines or PMUs. The new pacing of samples ran only on short links.
- The ambient figures, the console in a browser, and a retention of a whole day.
- A cluster with enough history to name an association.
- The other old cases of rank 2, and those of rank 3. UW8 and JE48 show that such a bug can come back unnoticed.
- The release archive, and the test suite itself.
