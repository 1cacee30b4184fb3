# Reading and analyzing long recordings

## Problem

At 12,000 sensors a minute of samples is 170 MB as doubles. `analyze` must not hold them,
must take rows in any order, and should run ten times faster than real time.

## Where the samples live

Each file's values are read once into a nameless temporary file, as one matrix. Its times stay in memory, sorted, with each
one's row. A window maps the file and takes its rows. Absent and repeated rows are settled when a span is put on the
sample grid.

The guess that a mapping bounds memory was wrong: the kernel maps far more than is touched. With one area of 600
sensors in NPZ, the peak grew from 92 MiB for a minute to 328 MiB for an hour. So the file is mapped afresh for each span.
Reading 500 scattered rows through the mapping had the same fault (794 MiB against 464), so those use `pread`.

Release 0.3.0 kept the times on disk too, in chunks. Its memory was flat, but every decision had to be made as the
blocks went by: nine counters for each column, the last stamp of each tag, a rate from the first 10,000 rows, and a second
pass when a later date showed another order. With the times in hand each is one call, such as `numpy.unwrap` for midnight
and pandas' `ambiguous="infer"` for daylight saving. CPU seconds to read, CPU seconds to cut out one window of every
area, and peak MiB, on a busy machine:

| File | Times on disk (0.3.0) | **Times in memory** |
|---|---|---|
| 10 columns with written dates, 6 h | 3.0; 0.001; 178 | 3.8; 0.001; 255 |
| Rows of 400 tags, 8 min (5.8 million rows) | 14.2; 0.067; 172 | 5.2; 0.047; 347 |
| 12,000 columns, 2 min | 12.4; 0.134; 371 | 12.0; 0.138; 464 |
| NPZ, 600 sensors, 1 h | 0.2; 0.003; 138 | 0.2; 0.006; 133 |

The price is about 40 bytes a row, which matters only for rows of tag and value: an hour of 400 tags should need about 1.6 GiB.
The first version joined all rows before it parted the tags, and peaked at 683 MiB on the second file.

With two workers the summed peak still differs between short and long recordings: 138 MiB for 120 s and
182 MiB for 480 s. An earlier version gave 180 MiB for 300 s and 190 MiB for 900 s, so it levels off, and a
single process stays flat. The cause has not been found. Forked workers gradually copying shared pages
is the first suspect.

## Parsing tables

Version 0.2.0 parsed CSV by hand, and knew one layout: a time column, then a column for each channel.
Historians' and simulators' other layouts were misread without a word. A time column for each tag gave
0.406 Hz for 0.380, and per-unit speeds gave amplitudes 60 times too small.

A table is a set of blocks, each some columns that share their times. A wide table is one block, and a time
column for each tag or rows of tag and value make one for each tag. Pivoting to a wide table was the other
option, but a file sorted by tag cannot be pivoted in bounded memory. pandas parses text, numbers and dates,
and workbooks, MATLAB files, Parquet and arrays reach the same code as frames. polars and pyarrow were not
tried: pandas has daylight saving's ambiguous hour, and users hold its frames already.

pandas pays for each column of each block, and its renaming of repeated headings is quadratic: 12,000 columns took 26.7 s
a minute until it was given numbers for names, and 7.6 s after. A second parser for very wide files, `numpy.loadtxt`, was
removed, as the table above shows no loss without it. `read_csv(chunksize=...)` cannot be given one column more than the file has,
which is how a row with too many values is found, so the blocks are cut by hand.

## Why the readers are still large

They were 2,660 lines, and the aim was 1,650. Whole-array decisions and one size check took them to 2,460. The rest was kept:

| Part | Lines | What a cut would cost |
|---|---|---|
| Containers: COMTRADE, captures, raw frames, NPZ, workbooks, MATLAB, Parquet, zip | 880 | These guess little. Only dropping a format saves lines. |
| Header, labels and columns | 590 | Each rule is 3 to 12 lines, and reads one kind of real export. An option cannot replace most of them, as a user would have to describe the whole header. |
| Times and the sample grid | 360 | Asking for `--rate` with rounded stamps would save 6 lines, and would turn 60 a second at 0.01 s into uneven steps without a word. |
| Text, tags, storage and errors | 630 | Every table needs them. |

## Guess, tell or refuse

A wrong guess that could change a mode, or scale an amplitude many times, is refused with the option that settles it.
One that only moves the dates is made, and printed.

- A deviation with no unit may be Hz or per unit, which differ 60 times. 0.3.0 took it for Hz if 1% of the values passed 0.02.
  It is now refused.
- One unlabelled column near 60 among others is no proof: a simulator's angles passed for a frequency. Two must agree.
- Rounded stamps: each row follows the last, but not before its stamp. Counting rows from the start would shift all that
  follows an absent row. Ties that round to even give stamps of 29 and 31 rows, so a stamp's extra row moves on to a next
  one that is short, and the rate is counted over two seconds.
- The 500 rows that show a column's nature are drawn at random with a fixed seed. Even steps could fall only on the blanks of a
  station that fills every other row.
- Uneven steps go through Akima's interpolation onto a grid at least as fine as the rows, and then through the usual filter.
  Interpolating straight to 30 a second would fold a solver's fast modes into the band.

Files that we did not write found what our own had not. A utility's "Real Power" column held watts and gave a swing of
169,874 MW, so power needs its unit. A file that named 97 stations `source0` became one area.

COMTRADE's configuration is parsed by the `comtrade` library. Its data reader is not used, because it
holds the whole file and stops silently at the declared count of rows.

## Running in parallel

Reputation passes from each window to the next, so solves must run in order. Each worker takes a whole
window: it fits all areas, waits for the previous reputation, and solves. Only the verdict crosses
between processes.

The solve in turn took 0.145 s at 400 areas, which would have capped any number of cores at 14 times real
time. Most of it was the areas building their quadratics for the plan. The plan does not depend on
reputation, so workers now do that ahead, and the part in turn takes 0.04 s. What remains is the local
fits, at about 85% of the CPU time.

An ambient record used to be one worker's turn, so every worker made every area's trace, and the others
waited meanwhile. The ambient series now has workers of its own, each with a fixed share of the areas. We
expected a clear gain on long recordings. On four cores of a saturated machine there was none to see: 147
and 145 s for 480 s of NPZ, with 88% and 90% of the cores in use. The repeated work grows with the number of
workers and with the span, which were both small there. CSV went from 40 to 35 s for 120 s. One ambient
worker a core added 50 MiB, so there are a third as many.

## How tables are read without a map, at release 0.7.0

### Tables

These rules apply to CSV, Excel, Parquet and MATLAB files. Those for channels apply to COMTRADE too.

| Part | What is read without a map |
|---|---|
| Layout | One column for each channel, a time column beside each channel, or rows of time, tag and value. A file may also hold one terminal, which is named after the file. Titles and a footer are skipped. Rows may be missing, repeated or in any order. |
| Header | A row of names, which rows of types (`F`, `VM`, `VA`, `IM`, `IA`, `STAT`, `Speed in p.u.`) and of units may follow. Type and unit may also be part of the name, as in `Malin:F` or `Malin.VA (deg)`. |
| Time | A date and time in one, two or six columns, a time or the seconds of the day, relative or Unix seconds, or a spreadsheet's or MATLAB's day number. A heading may give the unit, as in `Time (min)`. |
| Uneven steps | Steps of up to 0.26 s are interpolated. Rows that share a rounded timestamp are spread evenly, and may then be up to half its step late. |
| Tags | They are known by their heading, or by ids that come round at each time. Under rounded timestamps, head their column `station`. |
| Frequency | A column that is headed as one, or that names no quantity and has the grid's level near 50 or 60. `Ash_P` beside `Ash` is a power, and `PMU A` to `PMU F` are six stations. Without frequencies, speeds or angles are used. Without those, a station has only its voltage or power. |
| Power | Columns in MW and Mvar, or a current and its voltage, each with its angle. A column belongs to the station whose name begins its own. Other powers and voltages share the area `other channels`, if they have a unit and change in over 1 row in 20. Per-unit phasors give no power. |
| Units of phasors | Without a unit, angles have the one that their slope or range shows. A voltage is in V above 1,200. It is in kV from 2 to 550, unless the table also has such volts, or it is near a low voltage such as 120 or 230. Currents are in A if any is over 30. |
| Flags | STAT words, OPC qualities, a time quality, or words such as `Good`, `OK` and `Locked`. Other words are bad. Under `Valid` or `Invalid`, 1 means what the heading says. A line's or a breaker's `Status` of 0 and 1 is not used. |
| Missing values | Blanks, words, nines such as −9999, and a run of one exact value that the signal jumps into and out of. A load may be switched like that, so its value must be 0, −1, an integer's limit or out of all proportion. |

A warning names each column that is left out, and the first row that is unreadable. If more than 2% of the rows are unreadable or
contradict each other, the file is refused.

### Areas

Each station is an area, except that files which `replay` wrote for several areas keep those. To group stations, give them
areas in the signal map, or give `--area-map` a list, with or without a header:

```csv
station,area
Ash,North
Cedar,South
```

A row may name a station, a column or a whole file. Stations without an area are left out, with a warning. If every area's name is
a number, those are the areas' ids. Otherwise the ids count from 0.

A station that appears in several files is one sensor, with the lines of all of them. So is one that keeps its IDCODE and gets a new name.
Namesakes are two stations if their IDCODEs differ, or those in a replay's columns `STATION:StreamIDCODE`, or if their frequencies differ at one time by more than rounding or filtering explains.
A column that repeats another's name and values counts once.
