# Release 0.7.0 beside 0.6.0 and the first version

**0.7.0 answers more than either, and takes 0.6 of the cores of 0.6.0. The aim was half, with no more code, and both are missed.**
The first version is 5c098c7, and 0.6.0 is 8cd2ecb0.

| | First version | 0.6.0 | 0.7.0 |
|---|---|---|---|
| Answered, of 1,390 answerable modes | 81.5% | 87.6% | 90.1% |
| Published modes that mislead | 101 of 3,090 | 3 of 3,721 | 2 of 3,572 |
| Ordinary day: time that a mode is covered | not measured | 77% | 85% |
| The same, and narrowly | not measured | 17% | 50% |
| Its false warnings | not measured | 9 | 0 |
| Cores at 400 areas | 3.3 to 3.5 | 6.4 to 7.5 | 3.9 to 4.5 |
| Their p99 delay, s | 0.23 to 0.25 | 0.28 to 0.44 | 0.17 to 0.22 |
| Lines of Python in `src` | 21,600, with its benchmarks | 57,900 | 67,800, and 2,000 of C |

The first two rows are from `bench releases --grids 110 --seed 9800000`, on fbffbc01. Each version's own `analyze` reads the same recordings of 40 areas, of which four forge their samples, and one judge scores all three.
Nothing was tuned on those seeds. A recording has no history before its first window, and no rounds to lie in, so these differ from [the manual's figures](../docs/accuracy.md#ringdowns).
The ordinary day is [15 grids of `bench days`](ambient-tracker.md#measured). That benchmark calls the estimator's own functions, and we did not port it to the first version.

## The timed runs

Each ran in turn with 0.6.0, on 32-vCPU virtual machines, with seed 8412. Hosts differ, so compare within a row.

| | Commit | 0.7.0 | 0.6.0 | Aim |
|---|---|---|---|---|
| Cores at 400 areas | 5ab5d5b7 | 4.18, 4.32, 4.09 | 7.53, 7.29, 6.39 | half: missed |
| Their p99, s | | 0.196, 0.199, 0.179 | 0.438, 0.293, 0.282 | 0.6: missed |
| Cores at 1,000 areas | fe4f60c5 | 11.5, 10.7, 10.5 | 19.4, 16.1, 15.7 | |
| Their p99, s | | 0.482, 0.405, 0.410 | 1.450, 1.059, 0.910 | half: met |
| Worst delay with `--stragglers`, s | fe4f60c5 | 0.280, 0.284, 0.273 | 0.339, 0.311, 0.344 | no worse: met |
| The leader's CPU for a window of 1,000 areas, ms | fbffbc01 | 175, 160, 175 | 217, 216, 219 | a third: missed |
| The same at 4,000 | | 428, 400, 356 | 731, 889, 644 | a third: missed |
| Windows answered on 3 cores, of 30 | fbffbc01 | 25, 28, 28 | 0, 1, 1 | 27: met twice |
| The same on 2 cores | | 0, 0, 0 | 0, 0, 0 | |
| CPU seconds of `analyze`, 120 s of 40 areas | fbffbc01 | 20.4, 23.6, 22.5 | 39.7, 33.0, 33.8 | half: missed |
| The fleet's p99 after its last frame, s | 5f152af2 | 0.415, 0.398, 0.454 | 0.709, 0.676, 0.663 | 0.4: met once |
| Its worst with `--fail-every 14`, s | | 0.83, 1.04, 0.94 | | 1: met twice |

In turn with the first version, a0fde17d took 4.17, 4.48 and 3.89 cores against 3.53, 3.42 and 3.32. Its p99 was 0.191, 0.216 and 0.172 s, against 0.254, 0.244 and 0.229. Each version ran its own simulator.

The host took 199 CPU seconds from the first run of 0.6.0 at 400 areas, and about 90 from each version's first at 1,000. So the other two runs are the fairer ones.
The runs on fbffbc01 shared a machine: `bench overload` had one half of it, and `bench rounds` and `bench analyze` the other.

**Single runs had flattered us twice.** The fleet's p99 was 0.30 s on one seed and host, and is 0.42 s here, where 0.6.0 is slower by as much. The leader took 0.6 of the CPU of 0.6.0 at 1,000 areas on a few busy cores, and takes 0.8 here.
Half of the leader's time now lies between the first report and the first round, and that stage has gained nothing. Its profile is flat: see [what stops it](tables-and-turns.md#what-stops-it).

## What is worse than in 0.6.0

- The loss of etcd's leader holds records up for as long as 1.5 s in our runs, where it took 0.55 s ([why](ledger-elections.md)).
- A sudden fall on a quiet grid is warned of after 128 s, and not 96 ([why](ambient-false-rate.md)).
- On eight ringdowns from outside simulators, 9 of 15 modes are found, and not 11. Fewer readings are wrong: 2 of 37, against 4 of 44. We have not traced the two lost modes.
- `bench mains` gives six emergencies on its test set, and not five ([the runs](alarms-at-the-release.md)).

## Why the source grew

Each redesign deleted less than it added, and the new features came on top: standbys, two centres, the signal map, two more outputs, sign-in and checkpoints.
[Three searches](smaller-source-again.md) for code to delete did not close the gap. A last one, in the ledger, the alarms and the estimator, found one dead line and one dead parameter. Going back to 57,900 would mean withdrawing features.
