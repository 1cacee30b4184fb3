# A manual by task

## The problem

A grid engineer whose first language is not English could not follow the manual of 0.8.0. By `wc -w docs/*.md`, it had 36,600 words without the README, and had grown to 51,500 in 42 pages by b56f6088.
It had one page for each part of the code, so a single job, such as handling an alarm, needed five pages. Its sentences were packed, and used words that it had made up:

> An alarm outlasts its swing on three poor readings, or on two if one is withheld for a fall and its whole range is poor.

*Witness* had two meanings, and so had *archive*, *acknowledged*, *turn* and *fault*.

## The options

| Option | Outcome |
|---|---|
| Shorten the sentences further | Earlier releases did that, and it caused the problem. |
| Add an index by task over the old pages | Not built. Every link would still end in a passage like the one above. |
| Rewrite every page, with five tasks first | Chosen. Each task has commands that were run, and their real output. |

The rewrite leaves out the special cases that the product's messages explain, and the inner workings that this journal has. The proofs stay whole. We expected it to shrink well below the size of 0.8.0, and it did not. Plain sentences, worked examples and three new pages took the room that the cuts made. The tasks and the reference have 36,600 words, and all 33 pages have 51,200.

| Was | Is | Why |
|---|---|---|
| Liar, hostile area | Faulty area | Most false data come from defects. |
| Witness (of a swing or a mode) | An area that reports it, or votes | A witness is now only the third site's ledger member. The API's field keeps its name. |
| Half, pair | Primary and standby | These are the trade's words. |
| Acknowledged samples | Saved samples | Operators acknowledge alarms. |
| Figure, reading | Estimate | |
| Fault (of a machine) | Failure | To this reader, a fault is a short circuit. |

We first meant to write *fault budget* for `hostile_budget`. That was wrong for the same reason, and because the product prints the old name. Some messages still use the old words, and the glossary gives both.

**The first draft dropped about 25 promises that the code still keeps.** They looked like inner workings, such as that a ledger member checks its copy before it votes. A comparison with `tests/drill/PROMISES.md` found them, and each got a sentence back.

## A newcomer's trial

A model that had seen only the manual did all five tasks, and noted 52 passages. Seven stopped it, or gave a command that failed. All were rewritten. It then read them again, ran three of the new examples, and found that all seven stops were answered.

- Three of the stops were gaps between pages that were each right. For example, `map` writes streams as TOML tables, and the page on `lines` showed them inline, so the new key landed in the wrong table.
- One short sentence was false: "a damping under 3% raises an emergency". The whole interval must be under 3%.
- We had cut the frightening lines out of the sample outputs. Those were the lines that needed explaining.

## Figures that left the manual

These are of earlier releases, or compare with them. The text is as it stood at b56f6088, which also has the old pages.

### Ringdowns

On 110 core grids of 40 areas, the goal of 99% answered is missed. That of 0.1% misleading is met on these seeds, but not on all.

| Measure | 0.8.0 | 0.7.0 |
|---|---|---|
| **Answered, under attack,** of 1,499 | 87.1% | 91.3% |
| `damped` grids alone, attacked or not | 63% | 69% |
| Withheld as `too_uncertain`, attacked or not | 7.6% | 3.6% |
| Breaches of P4 | 0 | 0 |
| Misleading | None | None |
| Intervals that hold the truth | 98.9% | 98.9% |

On 44 grids of 20 areas, 61 of 264 readings of a tone were published as `forced`, where 0.7.0 had 171.

A plant's burst or a second fault during a ringdown is harder. In a replay of 290, 39 of 6,418 readings were wrong.

The larger runs below are of 0.7.0, with 0.6.0 in brackets on the same grids. There the goal of 0.1% misleading is missed on `damped` grids, where all areas share the load noise that spoils the reading.

| Measure | Core, 40 areas | Core, 400 areas | Every family |
|---|---|---|---|
| Grids; answerable modes | 110; 1,326 | 100; 1,286 | 120; 1,332 |
| **Answered, under attack** | 93.1% (88.4%) | 92.6% (89.2%) | 89.3% (86.1%) |
| Without `damped`, attacked or not | 97.7% (93.0%) | 96.5% (93.7%) | 93.0% |
| `damped` alone | 57% (52%) | 59% (57%) | 64% (64%) |
| Breaches of P4 | 0 (0) | 0 | 0 (0) |
| Misleading | 17 of 7,191 (21) | 7 of 5,788 | 4 of 6,667 (0) |
| Of those, on `damped` | 17 | 7 | 2 |
| Intervals that hold the truth | 98.7% (99.2%) | 99.1% | 98.6% (99.3%) |
| Onset to first right estimate, median s | 9.1 (9.0) | 9.1 | 8.5 (8.3) |
| Windows that doubt a well-damped mode | 6.0% (11.6%) | 3.8% (8.3%) | 4.1% (9.9%) |

Close pairs answer 95.5% of 510 modes (91.0%), and ringdowns beside a tone 92.9% of 340 (88.5%). Neither has a misleading mode. Each answered share is uncertain by about 4 points.

Nothing was tuned on these seeds before the runs. One later fix, for growing modes, is not in the figures. Those of 0.6.0 at 400 areas are from `bench replay`, in which 40 areas vote.

```sh
accuracy() { ./run bench accuracy "$@" --attack mixed; }
accuracy core --areas 40 --grids 110 --seed 9820000
accuracy core --areas 20 --grids 44 --seed 6690000
accuracy core --areas 40 --grids 110 --seed 9100000
accuracy core --areas 400 --grids 100 --seed 9400000
accuracy held-out --areas 40 --grids 120 --seed 9300000
accuracy core --areas 40 --grids 24 --seed 9600000 --family close --story close_pair
accuracy core --areas 40 --grids 24 --seed 9700000 --family stiff crowded close meshed --story beside_tone
```

#### A fall in damping

A damping that has just fallen should not be published at its old value. The known issues JE1 and JE4 break that.
No method can tell a fall at once, so each figure has `describes_until`. `./run bench falls` lets a ringing mode fall from over 5% to under 3%.
In a replay of 165 such falls, the published damping was clearly too high in 79 windows in the first 4 s, in 7 in the next 3 s, and in 4 after that.

#### Outside cases

In a replay of 32 brakes, simulated with ANDES and TOPS on three grids, 3 of 225 readings were wrong. The rules of 0.7.0 give 4 of 339 on the same reports. Nothing was tuned on these cases, which are not in the repository.

A reading is wrong if no true mode is within 0.03 Hz, and within 1.5 points or its interval.
Real recordings have their own page.

`./run bench unseen faults --seed 1` uses a generator that the model was not fitted to, with 956 answerable modes.

| | This release | 0.8.0 | 0.7.0 |
|---|---|---|---|
| Answered | 90.6% | 68.2% | 87.2% |
| Misleading | 0.11% | 0.48% | 0.47% |

`./run bench falls --grids 300 --seed 9000` counts **stale** figures, which still give a safe damping after it has fallen.

| Seconds since the fall | This release | 0.8.0 |
|---|---|---|
| 1 to 4 | 101 | 103 |
| 4 to 7 | 24 | 21 |
| 7 to 16 | 17 | 7 |

Withholding more of them would cost faint ringdowns their answers. On the three healthy grids of the trap `control_ringdowns`, seed 31, this release answers 122 of 188 modes, and 0.8.0 answers 129.

### A calm grid

| | `days ordinary`, 24 grids | 0.8.0 | 0.7.0 | `unseen ambient` | 0.8.0 | 0.7.0 |
|---|---|---|---|---|---|---|
| Covered | 86% | 57% | 86% | 85.5% | 31% | 83% |
| Narrow | 58% | 0.5% | 49% | 51% | 3% | 30% |
| Intervals that hold | 96% | 97% | 95% | 97% | | 98% |
| Figures that mislead | 0.2% | 0.2% | 0.6% | 0.02% | 1.0% | 0.7% |

On the unseen cases, a mode was falsely safe for a mean of 20 s, against 3 s in 0.8.0 and 28 s in 0.7.0. The mean warning took 74 s, against 91 s in both.

### Swings

`./run bench unseen swings --seed 1` has 84 cases, from a generator that the model was not fitted to.

| | This release | 0.8.0 |
|---|---|---|
| Seconds to the right alarm | 10.1 | 17.7 |
| Missed | 0 | 1 |
| Swings with several alarms | 3 | 10 |
| False alarms | 5 | 4 |

### The cost of a study

**A day of 300 PMUs in 30 areas takes about 2.7 core-hours from COMTRADE.** The goal is one. That is scaled up from a study of 90 minutes, which took 587 processor seconds and 285 MiB.
Each PMU had a frequency and two phasors at 30 frames a second. All figures here are from single runs on a busy AMD EPYC virtual machine.

These are processor seconds for that study's first ten minutes, by `bench analyze --stages FOLDER`. Later minutes cost more, as the ambient fits then have a whole hour of samples.

| Files | Reading, twice | Cutting out windows | Ambient fits | Watching and solving | All |
|---|---|---|---|---|---|
| C37.118 | 1 | 4 | 16 | 13 | 35 |
| COMTRADE | 2 | 15 | 16 | 13 | 47 |
| Parquet | 6 | 13 | 14 | 12 | 45 |
| CSV | 17 | 15 | 15 | 13 | 60 |

`bench analyze --study --format comtrade parquet csv c37` times whole studies of simulated files.

- **Time** grows with the span, and **memory** hardly does. For three PMUs, 1 hour took 27 processor seconds and 210 MiB, and 10 hours took 298 s and 215 MiB. The list of files is held in memory, and may have 5 million.
- **Scratch space** is in `$TMPDIR`. Each process keeps the files of the last two minutes unpacked, at 8 bytes a value. A file is always unpacked whole, so with files of a day, each process needs room for two.
  A process mostly goes on with the next hour, and then unpacks no long file again.
- **The study** takes about 4 MB for a day of 24 areas.
- **Judging** an eventful day takes 70 processor seconds, which is shared among the cores in stretches of two to six hours.

### Drills, on 0.7.0

Every drill passed with 40 areas on three AMD EPYC cores, all but `upgrade` with `--seed 21`. The figures leave out the report's starred faults.

| Drill | Answerable windows lost | Worst delay |
|---|---|---|
| `short` | 0 of 11 | 1.07 s |
| `full` | 3 of 69 | 11.68 s, measured without the fix of LD1 |
| `pairs` | 0 of 100 | 0.65 s |
| `witness` | 0 of 18 | 2.01 s |
| `no-witness` | 0 of 2 | 0.23 s |
| `upgrade` from 0.6.0 | 1 of 106 | 2.08 s |
