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

## Parsing CSV

CPU seconds for about 7 million values in the wide file and 2 million in the narrow one:

| Parser | 12,000 columns | 10 columns | Why not |
|---|---|---|---|
| pandas, whole file | 1.8 | 0.2 | Memory grows with the file |
| pandas, in chunks of the same size | 12.9 | 0.2 | A cost for each column of each chunk |
| **`csv` module**, with all checks and the temporary file | 3.5 | 2.6 | |

The guess that pandas would be the fast choice was wrong where speed matters. It wins on narrow files,
but there fitting takes far longer than reading. The `csv` module also gives the line numbers that
messages need. `numpy.loadtxt` takes 47 ns a value, against 123 for the `csv` module and `float`, but
no blank cell or decimal comma. So each stretch of rows tries it first. `msgspec`'s JSON parser, given a
row in brackets, was no faster than `loadtxt`.

Parsing in one process cost as much wall time as all the fits on 8 cores. Stretches now go to a pool. The
parent only finds where rows end, which needs the `csv` module just for lines with a quote, and reads the
time column, which has state (midnight). Cutting at an even count of quotes would be cheaper, but one
stray quote would then swallow a stretch unnoticed. On four busy cores, `analyze --list-areas` on 60 s of
12,000 columns went from 9.9 and 10.5 s to 3.6 and 4.6 s, start-up included. What remains is the parent:
decoding, pipes, the survey of columns and the temporary file.

Mapping that file for each area's window cost 0.53 ms. One `pread` for each run of neighbouring columns,
and no arrays for angles or statuses that the file lacks, take 0.27 to 0.35 ms, with the same bytes.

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
