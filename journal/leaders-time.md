# The leader's time

## The problem

[On separate machines](where-the-time-goes.md), the leader computed for 104 ms a window at 400 areas, 173 at 1,000 and 565 at 2,000. Its limit had been put near 8.
A profile showed 48% of that in taking messages in, so we expected to rebuild the intake around arrays.

## The tool

Four cores cannot hold a thousand areas. `bench leader` fits each area's windows of one ringdown once, from the scenario `hostile`. Stand-ins then send those reports, and answer the rounds as the real areas and liars do.
Nine tenths report within 60 ms, and the rest within a further `--tail`.

- By default it runs one coordinator's state machine with no sockets. Its clock moves on by the leader's processor time, and a reply takes 2 to 8 ms.
- With `--exact`, computing takes no time. Every run then gives the same records, and their hash shows whether a change has altered any.
- With `--live`, the stand-ins have TLS links to three real coordinators, beside the real ledger, stores and gateways.

The stand-ins have no ambient votes, and offer no late swings.

## What it showed

The intake is large, but up to 1,000 areas it is mostly not on the record's path. A report costs about 45 µs, and the leader reads them as they come: it had nine tenths of them 5 ms after they were sent.
The path after that was almost all **counts**. A count reads every report, finds the peaks of the votes, certifies each, and asks the error model about it.

- A window had 2.8 counts. The first gave the plan, the second was made during the last round, and the third took in the few reports that came after that.
- The second was meant to run while the replies travelled. But "this work is due at once" and "run the state again" were both written as minus infinity, so it ran **before** the last round's targets were sent.
- Each count found the grid's main part seven times, and the search for a source read all the reports again for each swing.

## Each change

Each row adds one commit to the row above. The delay runs from the moment when nine tenths of the areas have reported until the append. Processor time is for the solve alone.
Figures are in ms: the median of three runs, each the mean of 30 answered windows of seed 9401. The machine was busy, and **runs of one commit differ by up to a quarter**, so only the larger steps are sure.

| Change | 400 areas, a tail of 22 ms: processor; delay; worst | 1,000 areas, a tail of 60 ms |
|---|---|---|
| Before (4fb01159) | 49; 66; 111 | 88; 105; 159 |
| The reports are read as one table, stored column by column | 41; 58; 85 | 88; 105; 150 |
| The main part is found once in a count | 43; 60; 89 | 80; 98; 143 |
| Targets leave before the work ahead | 44; 55; 93 | 85; 100; 136 |
| Late votes are counted once the last has come, or after a lull of 15 ms | 40; 50; 81 | 62; 92; 115 |
| The votes are one list, and a median is one sort | 38; 48; 78 | 59; 89; 109 |
| The source uses the count's table, and what all candidates ask is kept (655fff3c) | **35; 45; 66** | **56; 88; 105** |
| If computing took no time | 0; 22 or more | 0; 60 |

At 2,000 areas, the first and last commits give 143; 166; 239 and 98; 119; 158. With `--exact`, they give the same records to the byte at 400, 1,000 and 2,000 areas.
An area costs the leader 43 calls of Python functions in a window, where it cost 66. `tests/protocol/test_leaders_cost.py` guards that, and the number of counts.

A whole cluster of 400 areas was timed in turn with 0.8.0 on 32 idle cores, by `bench delay --duration 54 --seed 9432 --timeline`. The commit was 8924ebf5, which also had some work on the areas, and the dearer error model.

| Median ms, in three runs each | 8924ebf5 | 0.8.0 |
|---|---|---|
| All but f areas have reported | 91, 84, 86 | 98, 90, 97 |
| From then until the verdict | 49, 50, 54 | 59, 57, 70 |
| From the last report until the verdict | 25, 28, 31 | 34, 32, 48 |
| The slowest client, p99 | 210, 222, 196 | 219, 200, 243 |

## Designs that lost

These start from the last commit above. The modes are those of 72 windows, with `--exact`.

| When the solve opens | 400 areas | 1,000 areas | Modes at 400; at 1,000 | Why not |
|---|---|---|---|---|
| **5 ms after all but f have reported** | 35; 45; 66 | 56; 88; 105 | 176; 148 | |
| Once all have, so there is one count | 23; 53; 62 | 38; 104; 120 | 176; 148 | It is cheaper but later, as the rounds then follow the last report. |
| At once after all but f | 38; 44; 53 | 53; 86; 106 | 176; 148 | It gains under 5 ms, and a small grid would often plan without its last area. |
| After all but 3f | 35; 39; 47 | 56; 88; 106 | 176; **144** | A mode that few areas see is missing from the plan, and is withheld. |

We also kept each area's clock offsets in a ring of doubles, to miss the cache less. That took 5% off the intake, which is within the noise, so it was dropped.

## Each stage beside its limit

These are for 1,000 areas. The first column of times is from the leader of 24 machines, on 0533759a. The limits are estimates.

| Stage | ms | Limit | How the limit is counted | What stands in the way |
|---|---|---|---|---|
| Reading the reports, as they come | 45 | 10 | A read and a TLS record each, at 10 µs | Two fifths is the roster's bookkeeping, on objects that have left the cache. At 2,000 areas this would join the path. |
| The first count, and the plan | 19 | 1 | 5,000 votes, sorted three times | See below. |
| The first round | 13 | 3 | A round trip, and 250 signatures | A signed row for each area, the late reports, and a checkpoint of 500 kB to each follower |
| The second count and round, the notices and the verdict | 40 | 4 | As the two rows above | The same. The search for a source takes about 4 ms whenever liars claim a sustained swing. |

**What stops us is that a count is flat.** In a profile of the solve, no line has over 2%, and the largest function, the error model's signs, has 13%. A count makes some thousands of small numpy calls, for six candidates.
With warm caches a whole solve of 400 areas takes 17 ms, and with the stand-ins' work between its steps it takes 28 to 35. So the cost is in reaching the code, and not in the arithmetic.
Getting near the limit would take one array for all the candidates, or the certifying rules in C. The first means rewriting those rules, and the second would put them where few can read them.

The p99 of 0.12 s at 400 areas cannot be met by the leader alone. The last area reports after 106 to 115 ms in a median window, and the slowest client has the record 26 to 29 ms after the verdict.

## Wrong guesses

- We took the intake for the limit, since it was the largest part of a profile. A profile does not say which work the record waits for.
- We took the work ahead to be hidden behind the replies, as its comment said.
