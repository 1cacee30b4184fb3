# Studying an archive

## The problem

A utility trusts a monitor only after it has seen what the monitor would have said last year. In 0.8.0, `analyze` refused a folder, stopped at one empty file, and saved nothing.
It unpacked every file before it began, so a month of 300 PMUs would have needed 900 GB of scratch space.

The figures here are single runs on cores of a busy AMD EPYC virtual machine, from dc65c398 to 8d364bc9. *The historian* is a generator that shares no code with
swingwatch. It writes files of ten minutes, with five channels for each PMU. Its three hours hold five planted swings and a slow fall in damping.

## Splitting the work

The estimators remember things: an ambient estimate uses an hour of samples, a detector's levels take ten minutes to learn, and an area's reputation builds up.

| Option | For | Against |
|---|---|---|
| Split by area, as `analyze` does for one recording | The records are those of one long run. | Every worker reads every file, and the solves take turns. To resume, every estimator's state would need a stored format. |
| Split by time, and hand the state on | The same | Each part waits for the one before it. |
| **Split by time, and start each part early** | A part depends on the files alone. Resuming, extending and a lost worker are then one case, and the number of workers changes nothing. | The overlap costs time, and the records can differ a little. |

Only the last was built. Parts lie on the hours of UTC, and are also cut where an area comes or goes. Each is stored with a hash of all that it was made from, and that hash alone decides whether it is done again.

The two kinds of memory get different overlaps. The ambient trace is cheap, so it gets its whole hour, and all 1,336 ambient records of the historian's three hours were those of one long run, to the byte.
Windows are dear, so their lead was measured, with `bench seams --leads 0 120 600 --seeds 1` on five scenarios of ten areas:

| Lead | Events of the long run that the study has too, within 2 s | Other events | Alarms, the same way |
|---|---|---|---|
| None | 273 of 285 | 10 | 10 of 12, and 1 other |
| 120 s | 281 of 285 | 5 | 12 of 12 |
| **600 s** | 284 of 285 | 1 | 12 of 12 |

The lead of 600 s was chosen beforehand, from the detector's memory, and these runs did not change it. On the historian, the study took 1,229 processor seconds, and one long run took 1,100.
With two seams in three hours, that is 18% for each further hour.

The one event that differs is a limit cycle, which grows out of the ambient noise every four minutes. The study saw it begin 8 s sooner, and on a second seed 4 s sooner, with the same end and the same alarms.
On that second seed, three of the scenarios gave 89 of 90 events and 6 of 6 alarms.

**The cause is the detector's learnt level.** We ran three monitors over each of the 20 areas of those two grids: one from the start, one from the lead's start, and one from the lead's start that was given the first one's levels.
The third first named the swing in the very window of the first, in all 20. The second had a level 6 to 25% lower at that frequency, and named it up to 8 s sooner.
Its mean had only 76 to 97% of a full memory, since a window teaches nothing while the swing stands out, which is half of the time. So 600 s of lead are less than 600 s of memory.

It stays so. Handing the levels on would make each part wait for the one before, and a lead of 1,200 s would cost 14% more for a start that is no truer. A live area after a restart differs in the same way.
On a new seed of `forced`, 111 of 112 events and all 5 alarms matched. The other was a ringdown that the study began 4 s later, and its cause was not traced.

A part forgets what a detector learns over hours, and that a mode once fell. A live area forgets the first when it restarts, and a new leader the second. No run here was long enough to show what that costs.

## Bounded scratch space

A `Reel` opens a file when the windows reach it, and drops it two minutes after they have left it. For that, the ambient trace is now made in order of time, and no longer area by area.
The readers can only unpack a whole file, and each part reads 70 minutes before its own. So at first a file of ten minutes was unpacked twice, and one of a day 24 times.

| Option | Against |
|---|---|
| Readers that seek | A table's columns are settled from rows all over it, and CSV and gzip cannot seek. |
| Longer parts, or several parts in one task | A kill loses more, and a short study leaves cores idle. |
| **A worker keeps its open files and its pieces of trace for its next part** | The next part must go to the same worker. |

Both are made from the files alone, so they only spare work. No executor here can address a worker. Instead, only as many tasks are out as there are workers, and a part is handed out as the one before it ends, when that worker is the only idle one.
A worker whose run has ended starts midway in the longest one left. For one file across 24 parts, two workers unpacked it twice, and four workers four times.
For 300 PMUs from COMTRADE, the 70 minutes had cost 23 s of each part's 430. The first version kept things only for a part that touched the last one, so a file with gaps was still unpacked 24 times.

A list of the areas is needed before any window can be solved, so every file is read once beforehand. That costs 1 to 4% of the whole, and it tells of bad files in the first minutes.

## Judging

The first design gave all the records to one judge. We expected 0.2 ms a record. It was 1.1 to 1.6 ms, since the judge reads half an hour of windows again for each record while a `low_damping` alarm stands.
A day took 61 s, and a month would take half an hour.

Skipping quiet records was rejected, as it would need a second copy of the rules to say which records cannot matter. Instead, stretches of six hours are judged side by side, each from an hour earlier.
Where two judges differ at a seam, in an active alarm or an unsettled event, the two stretches are judged again as one. For a day of 56 alarms, the log and the events were those of one judge.
It took 90 processor seconds, or about 20 s for each stretch. An alarm that stands throughout makes it one stretch again.

Half of that went in reading a standing alarm's readings again, in `alarms/grounds.py`. Two remedies were built, and gave the same alarms and events for the historian's three hours.
Reading only the newest that decide took those from 7.9 to 5.1 s. Keeping the readings until a record adds one took them to 5.6 s, and is the one in the product, as it needs no rule for which readings decide.
Both figures include keeping the list of recent windows for each record, and single runs differed by as much as a third.

A day now takes 70 s, on an overloaded machine. With the first remedy, what was left was 0.8 ms a record, of which no rule had a fifth. So "in seconds" needs cores, and stretches are now as short as two hours where there are enough of them.
With its lead, such a stretch is the three hours above. That was not timed on twelve cores.

## The console

A gateway's routes of the past run unchanged on a stand-in for the gateway. The other way was a real gateway on a stand-in for the ledger. That would have kept its 30-day limits, and its clock would have had to lie.
Routes of the present are simply absent, so `watch`, Prometheus and an EMS cannot take a study for a live monitor.

We expected the baselines to show the slow fall. They showed it late, because a falling mode is withheld as `changing`, and baselines hold only certified figures. The study's charts therefore add the
range of a mode that was withheld for most of ten minutes. At first they added every range, which filled healthy charts with bars and invented two modes. A gateway's own baselines still have this blind spot.

## What trying it found

| Case | What happened | Now |
|---|---|---|
| A file for each of 300 PMUs | The workers ran out of descriptors, and a third of the time was unwatched. | They raise their limit. |
| One PMU's file is missing, and its area has others | Nothing told of it. | The list of files gives each station's gaps. |
| A gap of under a minute | The readers join such spans, so it had no cause. | The study joins only gaps of a second. |
| Tables that name no station, in files named by date | By the readers' rule, each file would be a new area. | It refuses, and names the remedy. |
| Ctrl-C | It took 15 s, as workers looked for a flag only between windows. | They are killed. |

Of 49 variants of one CSV file in a folder, as people and spreadsheets save them, 44 gave the same study. Four lacked data on purpose. The last had units in a column's cells, and that column was named and left out.

## Where the time goes

These are processor seconds for the historian's first ten minutes of 300 PMUs in 30 areas, before and after the changes below. One core-hour a day allows 21 s, with the lead.

| Files | Reading, twice | Cutting out | Ambient | Watching and solving | All |
|---|---|---|---|---|---|
| COMTRADE | 2.7, 2.3 | 36.9, 15.2 | 18.5, 15.7 | 15.3, 13.3 | 74, 47 |
| Parquet | 12.7, 5.9 | 43.9, 12.9 | 20.8, 14.2 | 19.0, 12.0 | 97, 45 |
| CSV | 20.8, 17.3 | 43.3, 14.5 | 20.3, 14.5 | 17.3, 13.4 | 102, 60 |
| C37.118 | 0.7, 0.7 | 3.2, 4.1 | 16.5, 16.3 | 10.8, 13.3 | 31, 35 |
| The limit | 1.0 | 0.9 | not counted | 2.7 | |

Nothing here changed the frames' row, so it shows the noise. Reading's limit is twice the 0.5 s that numpy took to read the 108 MB and widen them.
The next two are the cost study's rough estimates, of 0.1 and 0.3 ms for each of the 9,000 windows of an area. At first, COMTRADE took 172 s, and 136 s of it in cutting out. [Searching only odd columns](area-window.md#tables) came before this table.

We had scaled a day up from these ten minutes, which was too kind: an ambient fit of a whole hour is dearer, and so is a swing. Ninety minutes took 59 s for each ten, which is **2.7 core-hours a day**. The earlier 8 were too low for the same reason.

### Cutting out windows

Windows overlap fifteenfold, so each value was cleaned fifteen times.

| Design | Cutting out, s | On dirty tables |
|---|---|---|
| Clean a minute at once, and slice it (`journal/trials/study-blocks.patch` in 08844edf) | 14, when the product took 136 | 928 of 1,044 windows differed, by over 0.01 mHz or 0.01 MW, or in their gaps. |
| **Search each minute once, and clean a window only where that found something** | 15, from 37 | The windows of 20 tables were the same to the bit. |

The dirty tables have gaps, fillers, held values, a dead line, flags, a slower channel and three rates, and some have rounded or uneven stamps. `tests/phasor/readers/test_picks.py` makes them.
The rules for coarse steps, spikes, dead lines and resampling all go by the span that they are given, so a slice of a minute is not what a live area would have seen.

The design that won keeps only a list of the odd columns for each minute, so it takes no memory for values. It also keeps each set of columns' scales and each span's places on the grid. These were timed only together.
Larger batches took a Parquet file's reading from 5.3 to 3.7 s.

### Skipping calm spans

Two trials went further. In [the first](trials/study-leaps.patch), a calm area looks 10 s ahead, and if that window is calm too, it reports the four between as quiet. Otherwise it goes back and looks at each.
The second also sets `AMBIENT_EVERY_S` to 60, which shows the most that fewer ambient records could gain.

| Design | The historian's 90 minutes, s | Core-hours a day | Its events and alarms | Half an hour of `forced`, s |
|---|---|---|---|---|
| **Every window** | 587 | 2.7 | 7 and 1 | 126 |
| Leaps | 397 | 1.9 | The same, but 2 of 222 windows lost their notices. | 123 |
| Leaps, and an ambient record a minute | 198 | 0.9 | **The one alarm, for the slow fall, is lost**, and so is its event. | 87, and a baseline is lost |

Each figure is from one run. Neither trial is in the product.

- Leaps call windows quiet that nothing has looked at. A burst between two looks, above all a fast one, would be lost without a word. They gain nothing on an eventful grid, and do not reach the goal.
- The ambient rules count records, so a thinner series changes the alarms. Thinning only while every mode is far from its limit was not built. It would tie a study's records to one set of limits, and `--settings` exists to try others.

### What stands in the way

With no reading or cutting at all, the ambient fits and the watching take 29 s of the first ten minutes, where 21 are allowed. That is 1.4 core-hours a day at the least.
They are the live areas' own code, at 1.4 ms for an area's window, and 8 ms for an area's ambient record with its share of a fit. So the goal needs those to be halved, or a monitor that is no longer the live one.

Of a table's 15 s, most is the cost of calls: frames are cut for all 300 PMUs at once, and take 4 s. Doing so for tables would give about 2.2 core-hours. Parts of six hours would save 12% more, in a study long enough to keep every core busy.
