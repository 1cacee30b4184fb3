# Fewer steps in the leader's count

## The problem

At 1,000 areas, the leader computed for 75 ms after enough reports were in, and its limit is under 10 ([the leader's time](leaders-time.md)). The aim was a third of that.
**It now takes three quarters, and two thirds of what followed the last report. So the aim is missed.** The verdicts are the same to the byte.

## How it was measured

`bench leader --exact` replays real reports to one coordinator, and now also takes `--scenario` and `--standbys`. Nine tenths of the areas report within 60 ms. The rest take 60 ms more, or 22 at 400 areas.
The machine was very busy, and runs on different cores differed twofold. So the versions took turns on one core, a window each, and that ran on three cores. The means of three runs then mostly agreed within a tenth.

Figures are ms of processor time, the median of the three runs. Each run is the mean of the answered windows in 72 s of `hostile`. The work was done on seed 9401, and these are of seed 9417.

## Each change

Each row adds one commit to the row above.

| 1,000 areas | Reading nine tenths | Opening the rounds | From then to the verdict | Of that, after the last report | The worst window, from enough reports |
|---|---|---|---|---|---|
| b56f6088 | 14.8 | 12.4 | 31.3 | 20.1 | 52 |
| With the bounds on each message, and the harmonics' rule (0630d9b7) | 14.7 | 12.6 | 31.4 | 20.5 | 54 |
| Fewer steps in a count | 15.0 | 8.9 | 25.0 | 14.4 | 41 |
| The source is sought ahead, and the first checkpoint follows the targets | 14.9 | 8.3 | 25.0 | 14.0 | 40 |
| The plan waits for no faint candidate | 15.1 | **7.5** | **24.9** | **14.0** | **39** |

| The first row; the last | Reading nine tenths | Opening the rounds | From then to the verdict | After the last report | The worst window |
|---|---|---|---|---|---|
| 400 areas | 6.4; 6.4 | 9.8; 6.2 | 21.5; 17.3 | 15.4; 11.5 | 41; 30 |
| 1,000 quiet areas, on seed 9401 | 15.1; 14.7 | 13.2; 9.6 | | 7.0; 4.9 | 20; 14 |
| 1,000 areas with standbys | 44 µs; 36 µs for a report | 13.7; 8.4 | 20.7; 28.8 | 34.6; 14.9 | 42; 45 |

The fixes since b56f6088 cost about 2%. The record's encoding takes 0.2 ms, so it was left alone.
The last row also has a change to when standbys are called (73786610). The solve used to begin after the last report, and now overlaps it, so its rounds include 100 reports and a second count.

- **A count.** Each candidate's votes are sorted once, where a dozen rules sorted them. Two small C loops replace tables of every voter against every tick, and against 120 lines. The notices rank their swings once. What all candidates ask of the grid is worked out once, and arrays lie along the areas.
- **The source** needs no reply, so it is sought while the last round travels. In this replay the last report comes after that round, so the gain of that row is the checkpoint's. The search takes about 1 ms in a mean window, and gains only where a round trip outlasts the last report.
- **Faint candidates.** A ringdown has up to twenty. Their votes alone rule them out, so the plan does not need their tracks or their errors. They are followed only for the count that is recorded.
- **A pair** no longer makes new dictionaries for each message.

With `--live`, 1,000 areas had real TLS links, and all the services shared three cores. In two alternating runs each, opening the rounds took 24.5 and 25.7 ms in 0630d9b7, and 15.6 and 18.1 now.
From then to the verdict took 53 and 58 ms, and now 50 and 51. Those figures include the sockets, and the reports that come meanwhile.

## The same verdicts

The inputs of 5,425 solves and listings of late swings were kept from the tests of attacks, islands, sources, revisions and pairs, and from the replays. The code before and after gives the same plans, targets and verdicts for all of them.
The replays above give the same records in b56f6088 and now, except for those with standbys, whose waits have changed.

## What was not built

| Design | What it could gain at 1,000 areas | Why not |
|---|---|---|
| One array for all the candidates | Following them takes 5.7 ms after the last report. We put about half of that down to numpy and the network, and the rest is rules on each track's readings. | It might save 2 ms, for rewriting the rules that the promises rest on. |
| One call of the network for all of them | Under 0.8 ms | The same, in small. |
| Adding late reports to the first count's table | Under 1 ms of 1.6 | A read of few rows has most of the calls of a whole one. |
| Keeping freed memory, as the areas do | A live leader has about 110 page faults in a window. | That is no cost. |
| Collecting garbage at a chosen time | In two live runs of 36 s, the collector ran three times, for 11 to 27 ms. | Each came 1.0 to 1.4 s after a window's end, which is off the path. |

## What stands in the way

- **The profile is flat, and the code is cold.** In a sampled profile of the rounds, no line has 1 ms. One count took 5.6 ms when it was repeated at once, and 11 in a sampled replay.
- **After the last report,** a profile gives about 5 parts in 20 to the first half of the count, 3.5 to the faint candidates, 3 to the notices, 3 to the consensus, 1 to the source and 1.5 to the check of the samples' time. That check reads every area's clocks again. It guards against a paused machine, so it was left alone.
- **A row of a table costs about 4 µs to make, and its reply 9 to read.** A window has over 500.
- **A standby more than doubles the cost of its area's report,** from 16 to 36 µs without the socket. The pair's speaker is chosen anew for each message, from objects that have left the cache. [That was later put off](the-usual-report.md).

A third would take the roster and the tracks as arrays, or a second core for the notices.

## Wrong guesses

- We expected the bounds on each message to show in the intake. They do not.
- We took the candidates for the few modes that are published. In the slowest windows, most are faint peaks that just reach a quorum.
- The first replay with standbys showed twice the real cost. Its first halves had missed one window, so their standbys were the speakers for 28 s.
