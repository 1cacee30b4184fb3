# Reading and analyzing long recordings

## Problem

At 12,000 sensors a minute of samples is 170 MB as doubles. `analyze` must not grow with the length,
must take rows in any order, and should run ten times faster than real time.

## Where the samples live

Each file is read once into a nameless temporary file, in chunks of `[channel, time]`. A window reads
its span from that file. Absent, repeated and unordered rows are settled when a
span is put on the sample grid, so nothing is ever sorted as a whole.

NPZ arrays were mapped the same way at first, and the guess that this bounded memory was wrong. Their
rows run the recording's whole length, and the kernel maps far more of each than is touched. With one
area of 600 sensors the peak grew from 92 MiB for a minute to 328 MiB for an hour. Reading each row's span
with `pread` keeps it at 92 MiB, and is no slower.

With two workers the summed peak still differs between short and long recordings: 138 MiB for 120 s and
182 MiB for 480 s. An earlier version gave 180 MiB for 300 s and 190 MiB for 900 s, so it levels off, and a
single process stays flat. The cause has not been found. Forked workers gradually copying shared pages
is the first suspect.

The first version stored chunks as they were parsed, 21 rows each at 12,000 columns. Reading one window
for 400 areas then took 0.48 s, against 0.09 s from NPZ. With about 170 rows a chunk it took 0.30 s on a
busier machine, which is a quarter as much when measured against a fixed parsing job.

## Parsing tables

Version 0.2.0 parsed CSV by hand, and knew one layout: a time column, then a column for each channel.
Historians' and simulators' other layouts were misread without a word. A time column for each tag gave
0.406 Hz for 0.380, and per-unit speeds gave amplitudes 60 times too small.

A table is a set of blocks, each some columns that share their times. A wide table is one block, and a time
column for each tag or rows of tag and value make one for each tag. Pivoting to a wide table was the other
option, but a file sorted by tag cannot be pivoted in bounded memory. pandas parses text, numbers and dates,
and workbooks, MATLAB files, Parquet and arrays reach the same code as frames. polars and pyarrow were not
tried: pandas has daylight saving's ambiguous hour, and users hold its frames already.

CPU seconds and peak MiB to read a file:

| Parser | 12,000 columns, 1 min | 10 columns, 6 h |
|---|---|---|
| By hand, with `numpy.loadtxt` for plain rows | 2.1; 257 | 3.6; 122 |
| pandas, first version | 26.7; 471 | 4.1; 170 |
| The same without repeated names or selections of columns | 7.6; 457 | |
| **The same with `numpy.loadtxt` above 1,000 columns** | 3.9; 358 | 4.3; 163 |

pandas pays for each column of each block, and its renaming of repeated headings is quadratic. The pool of
parsing processes went with the old parser, so a very wide file takes longer than it did on several cores.

We expected the readers to shrink, and they grew from 1,870 to 2,650 lines. The parsing that pandas took over was
about 200 lines. The rest decides what a column means and where a row lies in time, and there are more layouts,
quantities and formats to decide about.

## Guess, tell or refuse

A wrong guess that could change a mode, or scale an amplitude many times, is refused with the option that settles it.
One that only moves the dates is made, and printed.

- Deviations with no unit are Hz if 1% of them pass 0.02, which as per unit would be over 1 Hz. Smaller ones are refused.
- Day and month: the file is read one way, and read again if a later date contradicts it. A first pass over all dates
  would cost every file what this costs a few.
- Rounded stamps: each row follows the last, but not before its stamp. Counting rows from the start would shift all that
  follows an absent row. Stamps that were rounded to the nearest leave all rows up to half a tick late.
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
