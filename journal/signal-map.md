# One signal map, in place of guesses

It ends OS3, OS4, OS5, OS6, OS7, CL54, IN97, CL80, CL81, IN99, IN120, IN122 and IN143. OS13 is at the end.

## Problem

About 80 of this journal's bugs were wrong guesses at what a channel means. Each fix made a guess finer, and the next public layout
failed again. With the units `Arms` and `Vrms`, a micro-PMU's currents became frequency sensors and raised a false emergency. A 115 kV
current was read with its station's 345 kV bus, so a swing of 20 MW became an emergency of 60 MW. Nothing showed the choice, and no
setting could correct it. Streams and tables each had a guesser of their own for the voltage.

## The format

| Option | Outcome |
|---|---|
| TOML, one table for each channel | Not built. 1,000 PMUs of 12 phasors are 13,000 rows, which people sort and fill down in a spreadsheet. |
| CSV with the station and the phasor as two keys | Not built. In a table the station is an answer and not a key, so one column would have had two jobs. |
| **CSV with one key, `STATION/PHASOR` or the heading, and `*` patterns** | Chosen. A fleet has few habits of naming, so three rows correct 96 PMUs. The old area map is the same format without a `channel`, and its reader is gone. |

A map corrects the proposal and does not replace it. So a map of two lines is whole, and a PMU that is added later is read by its names.

## Storing it with the samples

The map travels as C37.118 header frames that follow the configuration frame, and is part of the decoded `Configuration`. Everything that
already carried a configuration then carries the map: the buffer, the stores, `audit`, the waveforms and `.c37` replays. A record type of
its own would have needed a change in each. Other programs skip header frames, so a replay stays a standard file.

The first version stored the user's rows with their patterns. But an area may lie, and a gateway reads its configurations, so 5,000 patterns against 16,000 channels
would have stalled it. The area now stores one plain row for each channel that the map speaks of, and a reader's work grows only with the configuration's size.

Only what the user said is stored. What the names settle is worked out again on reading, so a change to `codec/components.py` that reads
other phasors must raise `ESTIMATOR`.

## A current whose name fits no voltage

The mock concentrator has 96 PMUs in four habits of naming, and 192 lines. Three of the habits have two voltages that no current is named after.

| Rule | Lines read rightly | Read wrongly | Unwatched |
|---|---|---|---|
| The first live voltage (0.6.0) | 168 | 24 | 0 |
| Unwatched until a map says | 48 | 0 | 144 |
| **Read while all the voltages that it may have agree within 2%** | 144 | 0 | 48 |
| The same, with a map of two rows | 192 | 0 | 0 |

The second row is counted from the names, and was not built. The third is no guess, as every reading gives the same power. Each sample
decides alone, so `audit` finds the same. It stops as soon as the buses are split, and `status` then names the line.

A dead voltage does not rule itself out. A current that flows has a live bus, but a blown fuse hides that bus, and the other one may be of another level.

## Dead or low

2.4 kV beside 133 kV is a motor's bus, or what is induced on an open line. 0.6.0 looked for words such as `LV` and `AUX`. Now such a line is
unwatched and named, unless the map gives `rated_kv`. The proposal fills that in from the live values of every voltage that is clearly live.

A second voltage used to stand in sample by sample, and the steps between two transformers passed for a swing, so a second rule dropped
samples again (CL80). Now the line is read with both, and each window takes the one that has more samples.

## Tables

What is left of the judging by values is of one kind: a value that only one reading allows.

| Was | Is |
|---|---|
| The commoner of 0 and 1 is good (IN99). | A `?`, unless the heading says. |
| STAT's base is the one with fewer bits set. | A base is ruled out if it gives a trigger's reason without the trigger, or an unlocked time without a fault. |
| A `Status` that is mostly 192 is OPC. | It is OPC if one column has both 0 and 192, which no PMU sends. |
| `1.200` beside decimal commas is 1,200 (IN122). | Its own column must show that. It is refused only if a terminal uses it (IN143). |
| A steady 10 beside volts is a generator's kV (IN120). | A `?`. |
| An unnamed column of zeros is a dead station. | It is no sensor. |

The first plan left an unclear unit as a warning, as 0.6.0 did. But the record then says `quiet` during a swing of 12 MW (OS4), so it is a refusal.

A table's phasors are now paired by the streams' rules, in `codec/components.py`. The table adds one fact that a configuration lacks: whether three numbered phasors are 120° apart.

## How it was checked

| Check | Result |
|---|---|
| The mock concentrator, live, with 96 PMUs | Three commands and a map of four lines. A 20 MW swing raised an alert of 20 MW, and the area's `.c37` replay gave the same. |
| Every table of the tests, proposed and read back through its own map | It found blank headings and foreign units that the map refused, and two files that gave one channel two codes. |
| 1,200 made-up tables, against 0.6.0 | The first version lost stations of tables that have only angles, as did a real recording whose 95 columns share one heading. Both are fixed. |
| 249 variants of a wide table, a long one, a workbook and a map | None was misread silently. In five, a station typed in another case lost its power, with a warning. That is fixed. |
| Decoding 2 s of 500 PMUs of 12 phasors | 6 ms, against 16 ms in 0.6.0, as no stand-in is chosen. One run of five repeats on a busy machine. |

## Size

The aim was 1,000 lines fewer in `phasor/readers` and `phasor/codec`, counting the map. They grew by about 800, from 5,857. The modules that say what a table's columns
are went from 1,277 lines to about 1,050. The map's file, its command and its use in streams added about 750, and new formats the rest.

The estimate had assumed that odd exports would need a map. But every documented layout was to be read unaided, and most of the code serves that: 1,330 lines for layouts and times,
1,410 for file formats, and 250 for fillers and overlapping exports. None of that says what a channel is.

### The strict design

The other design believes only what a heading or a map states. `bench/strict_readers.py` builds it by cutting each kind of inference out of
the readers, and then runs the 1,464 cases of `tests/phasor` that need no live stream. The lines are those of the functions and modules that could then go, and
leave out their callers' few lines.

| Cut out | Lines saved | Cases refused | Cases with another result or message |
|---|---|---|---|
| Fillers, such as a run of zeros for lost samples | 150 | 0 | 59 |
| Marks for thousands | 52 | 0 | 28 |
| Comparing files that overlap | 138 | 0 | 16 |
| Finding the time and tag columns by their values | 185 | 27 | 23 |
| Rounded, counted and uneven times | 243 | 66 | 25 |
| Units and frequencies by their values | 118 | 307 | 37 |
| A flag's code by its values | 44 | 148 | 15 |
| Phases and voltages by their names | 101 | 55 | 79 |
| **All of them** | **1,031** | **490** | **198** |

So the strict design would end about 200 lines under 0.6.0, and still 800 short of the aim, while it fails 47% of the cases. The first three cuts refuse
nothing: they read the file differently with no word. A strict reader would need most of that code anyway, to know when to refuse. The aim for the size
and the rule that ordinary files need no map cannot both hold, and the rule was kept.

## Powers and voltages of no station

A path's MW beside the stations' frequencies was left out with a warning, and the record said `quiet` while it swung by 40 MW.

| Option | Outcome |
|---|---|
| An area for each such column | Not built. Thirty lines beside four frequencies would make f 3, and no mode could be certified. |
| One area for all of them | A PMU's power cost the example ringdown none of its 45 readings. A load from SCADA that changes every 4 s or 50 s made that area silent, and left 42 or 39. |
| **The same, for columns that change in over 1 row in 20** | Chosen. Slower ones are still left out, and named. |

## Open ends

- Three guesses remain, and the output names the first and the last: the order of a date such as 01/02/2024, the more even of two clocks, and a run of one value as a filler.
- A stream's unclear current is unwatched while its station's buses differ by over 2%, which a large swing can cause on split buses. `status` names it, but the record does not count unwatched lines.
- A map that was made from CFG-3's long names does not match while an area reads CFG-2's cut ones. A row whose station is misspelt is named by `map`, and not by `status`.
- A map cannot turn an angle, so a voltage between phases gives no power. It cannot scale a stream's frequency, and it has no positions.
- `map` speaks only TCP. A change of map needs a restart of the area, which then learns its ambient levels again.
- `--area-map` and `--lines` could become columns of the map, and `Recording` would then lose its own matching of names.

## Version 3 frames (OS13)

The standard's text was not at hand, and two public implementations of C37.118.2-2024 disagree. One reads the old layouts under a new version number. The other has new
kinds of frame for capabilities and stream configurations. So such frames are not read. One with a sound checksum is named by its version, where it used to be called damaged.
