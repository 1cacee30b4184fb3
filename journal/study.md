# Studying an archive

## The problem

A utility trusts a monitor only after it has seen what the monitor would have said last year. In 0.8.0, `analyze` refused a folder, stopped at one empty file, and saved nothing.
It unpacked every file before it began, so a month of 300 PMUs would have needed 900 GB of scratch space.

The figures here are single runs on cores of a busy AMD EPYC virtual machine, from dc65c398 to the commit of this page. *The historian* is a generator that shares no code with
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
Probably its detector had learnt a lower level from fewer cycles. That was not followed up. On that second seed, three of the scenarios gave 89 of 90 events and 6 of 6 alarms.

A part forgets what a detector learns over hours, and that a mode once fell. A live area forgets the first when it restarts, and a new leader the second. No run here was long enough to show what that costs.

## Bounded scratch space

A `Reel` opens a file when the windows reach it, and drops it two minutes after they have left it. For that, the ambient trace is now made in order of time, and no longer area by area.
The readers can only unpack a whole file. So an archive of day-long files is read 24 times, and each worker needs room for a day. That needs a reader that can seek.

A list of the areas is needed before any window can be solved, so every file is read once beforehand. That costs 1 to 4% of the whole, and it tells of bad files in the first minutes.

## Judging

The first design gave all the records to one judge. We expected 0.2 ms a record. It was 1.1 to 1.6 ms, since the judge reads half an hour of windows again for each record while a `low_damping` alarm stands.
A day took 61 s, and a month would take half an hour.

Skipping quiet records was rejected, as it would need a second copy of the rules to say which records cannot matter. Instead, stretches of six hours are judged side by side, each from an hour earlier.
Where two judges differ at a seam, in an active alarm or an unsettled event, the two stretches are judged again as one. For a day of 56 alarms, the log and the events were those of one judge.
It took 90 processor seconds, or about 20 s for each stretch. An alarm that stands throughout makes it one stretch again. "In seconds" therefore needs a faster judge, and its time is in `alarms/grounds.py`.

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

[The manual](../docs/study.md#cost) has the table. From a table, four fifths of the time goes to cutting windows out of it, and not to reading the file. Each value is cleaned about fifteen times, as windows overlap.
Frames are decoded once, and cost a thirtieth as much there. Two trials were timed alone, on ten minutes of 300 PMUs in 30 areas, from COMTRADE:

| Trial | Cutting out, s | All, s | Core-hours a day, with the overlap |
|---|---|---|---|
| None | 136 | 172 | 8.1 |
| Searching only odd columns for fillers | 52 | 88 | 4.1 |
| [`study-blocks.patch`](trials/study-blocks.patch) cleans a minute at once, and slices it. | 14 | 47 | 2.2 |

Each gave the same 1,027 records as the product, on 28 minutes with a trip and a forced swing. Those files are clean. The blocks let the readers' rules see up to a minute ahead, so they need a trial on files with dead lines, fillers and mixed rates.
The first [is now in the product](area-window.md#tables).

The goal is one core-hour, or 21 s in that table. After the blocks, the ambient fits and the watching take 14 s each, so both must fall too:

- A scan of quiet spans fits in `Part.jobs`, which already lists the two series apart. It would drop window jobs and keep the ambient ones. The judge counts windows, so the skipped ones still need their `quiet` records.
- Baselines keep one median for ten minutes, so a quiet span needs few of its 33 ambient fits. The alarms need them all once a mode nears its limit.
- Parts of six hours would cut the overlap from 18% to 3%, in a study that is long enough to keep every core busy.
