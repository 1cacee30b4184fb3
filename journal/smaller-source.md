# Making the source smaller

The goal for this release was 36,000 lines in `src`, reached by having fewer mechanisms. **It was missed by far.** 0.3.0 had
39,600 lines. New features brought that to 44,500, and the work described here removed about 270. Denser lines, shorter
names, dropped comments and moving code out of `src` were ruled out, and so was losing any documented behaviour.

To count: `git ls-files -z src | grep -zv vendor | xargs -0 cat | wc -l`.

## What went

| Change | Net lines | What else it did |
|---|---|---|
| The API's description is worked out from the handlers' types and bounds, in place of a hand-written JSON file | −115 | The file had drifted: it lacked one bound, and fields of two answers |
| An export is a generator. The thread that waited for its reader is gone, with its queue and locks | −83 | The exported files are the same, byte for byte. CPU time rose: see below |
| One helper each for a brief connection, a retry and an address. A backup uses the ledger's own check of the chain. Unused parameters and fallbacks are gone | −77 | |
| Event reports and `analyze --plot` draw with the same parts (`gateway/report/charts.py`) | +7 | It showed three faults, below |

Exporting 20 minutes of 30 stations took 0.75 s of CPU as CSV and now takes 0.91 s. As COMTRADE it took 0.13 s and now takes
0.23 s. Each figure is from a single run. Raw frames cost the same as before.

Comparing the two renderers showed that `analyze --plot` ignored the thresholds in `--settings`, that it cut off swings
faster than about 2 Hz, and that a report drew the general thresholds for a mode that has its own. All three are fixed.

## What did not pay

- **Looking for dead code.** `vulture` found none. The tests cover 85% of the lines without the live, drill, ledger and
  estimator suites, and the functions that they miss run in other processes or in those suites. No CSS class is unused.
  A few helpers serve only benchmarks, such as `drill/live.py`. Moving them to `bench` would remove nothing.
- **Looking for copies.** A search for repeated runs of five lines found 52 pairs. Nearly all of those in `src` are lists
  of imports, or different logic of the same shape. The archive's connections already use `net.links.keep_linked`.
- **One renderer.** We expected it to save 300 lines. But a report shows one event's raw samples, and `analyze` shows a
  whole recording's estimates. They share only the style, thresholds, error bars, compass and vertical range.
- **One helper to run a group of tasks.** It would save about 25 lines, and take about 25.
- **One loop for paging through records.** Each of the three callers does something else between pages: one waits for a
  quiet moment, and one retries only after its first page.
- **Sharing the archive's span arithmetic and the gateway's deadline with the drill.** The drill keeps its own, so that a
  fault in the product cannot hide itself from the check.

## A second pass, for mechanisms

The ledger, the stores, the cluster, the readers, the simulator, the commands and the drill have about 17,000 lines. Each was read whole, with the aim of
removing 2,500 by redesign. **That was missed by far too.** About 130 lines went, and fixes of faults added more than that.

| What went | In its place |
|---|---|
| Four ways to shorten elections: a tie-breaker, restarts with a longer timer, a successor chosen ahead, and pausing a deaf leader | [One rule](ledger-elections.md#the-keepers-call-the-elections), which also serves slow disks. It is somewhat longer. |
| A protocol and an adapter between the ledger and the stores, which had one implementation | The archive's client, which dials when it is first asked |
| Three loops that fetched batches, for replay, backup and repair | One |
| Two loops that walked a slot, and a check of names that each caller had to remember | One walk, and the check where the index is read |
| Seven waits for a store's answer | Two: one for sealed files, and one for the rest |
| A runner for each planted fault | A table of which method is broken, and how |
| A backup's own copy of a store's folder | The store's |

| Considered | Would save | Why it stays |
|---|---|---|
| The `comtrade` library's reader of data | About 45 lines | It is as fast as ours on binary data, but loads the whole file, and fills a short one with zeros without a word. |
| `pandas.to_datetime(format="mixed")` for whole timestamps | About 45 | It took 2.6 s for 60,000 stamps, against 0.3 s. It also read the last second of 12/01/2024 as December, and the next, of 13/01/2024, as January. |
| `csv.Sniffer` for the delimiter | 2 | It agreed on all 33 exports that we tried, but needs a fallback for a file of one column. |
| Turning workbooks, MATLAB files and Parquet into CSV first | About 35 | Every number would be printed and parsed again, and known column names would be guessed. |
| A rotating log handler, or a library that supervises processes | About 100 | The first misses etcd's output. The second cannot fork from one prepared image, which [saves a fifth of an area's memory](area-memory.md). |
| etcd's snapshots as the ledger's backup | About 60 | Backups that 0.4.0 wrote must still be restored. |
| Sealing in one transaction | About 40 | It must work when etcd's quota is full, and then nothing can be put until something has been deleted. |
| Moving the benchmarks' scorers and `drill/live.py` to `bench` | About 250 of `src` | It removes nothing. |

The first three were measured, and the others only reasoned about. The readers are unchanged: their libraries already do the parsing, and what is left are the rules that
`docs/recordings.md` lists, at 3 to 12 lines each.

## Where the lines are

Of about 44,300 lines, 27,400 are Python statements, 7,100 are blank, 4,100 are imports and 2,600 are comments and
docstrings. The other 3,100 are the console, the C code and the scenarios.

| Package | 0.3.0 | Now | Why it stays |
|---|---|---|---|
| `gateway` | 8,350 | 9,870 | The console (2,650), alarms (1,980), the API (1,750), history (880), reports (580) and the C37.118 output are each a documented feature |
| `estimator` | 7,440 | 8,290 | It was not part of this work |
| `phasor` | 5,300 | 5,500 | The file readers (2,460) handle the formats in `docs/recordings.md`. The rest reads live streams and judges their samples |
| `archive` | 3,520 | 3,630 | P5: shipping, repair, scrubbing, holds and backup |
| `drill` | 2,570 | 3,130 | It checks every promise, and users run it on their own machines |
| `ledger` | 2,570 | 2,740 | The start gate, sealing and short elections, none of which etcd gives |
| `simulator` | 2,120 | 2,130 | `up` needs a grid, and the drill needs the truth about it |
| The rest | 7,730 | 9,000 | Commands, deployment, the protocol, nodes, events and offline analysis |

Removing another 8,300 lines means removing features. The largest that nothing else needs are the file readers other than
CSV, NPZ and C37.118, the event reports, the baselines and the drill. Even all of those come to less than 8,300.

## Words

Messages and names now use the field's words: a cluster is *healthy* (it was "whole"), an estimate is *precise* ("sharp"),
and a leader has a *successor* ("heir"). Names that are stored or sent stay, so that older nodes and clients can read them:
`sharpest` in `/v1/overview` and in stored events, and `stay` between the ledger's keepers. Many docstrings are still
fragments and not whole sentences.
