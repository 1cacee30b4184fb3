# From frames to conditioned signals, by kernels

**The problem.** An area of 1,000 real PMUs (116 bytes, 60 a second) took 1,700 ms for each 2 s, fell behind, and was silent in all 42 windows of a run (SC3). Timers in the live process showed that about 1,050 ms lay between the socket and the conditioned signals:

| Live, 1,000 PMUs, ms a window | Before | After |
|---|---|---|
| Resampling | 276 | 31 |
| Spikes in power | 199 | 7 |
| Held phasors, and unwrapping | 116 | 9 |
| Rows that are made up (`made_up`), with its screen | 123 | about 10 |
| Slow sources (`beats`) | 112 | 3 |
| Bridging gaps | 118 | 1 |
| Decoding | 22 | 23 |
| Writing unshipped frames | 145 | 17 |
| The whole area, which also gained from [detection's kernels](detection-cost.md) | 1,700 | 378 |

Each column is one run on four cores of a busy AMD EPYC. The area on the left was behind, so its spans had gaps, which is why bridging cost so much.

**The roofline.** Such an area gets 14 MB a window. Reading, checking and decoding them is about 15 ms at memory's speed. A window's 28 s are 47 MB of singles, so each pass over them is about 8 ms, and three passes are needed. That makes 40 ms. The front end now takes about 95, of the area's 307. Packing and sending its frames take 95 more.

## The design

Each window still works from its own 28 s of frames and nothing else, so a replay gives the same samples whatever the order of arrival. What changed is that each step is one pass in C, row by row while the row is in the cache.

- A kernel either measures, and Python's rule decides from its figures, or it is a filter whose limits Python gives it. The numpy that it replaced is gone. Its plain form is in `tests/native/test_sample_kernels.py`.
- One kernel reads all 16 number formats from a table, and only the channels that are used. It checks every offset against the frame.
- A span is cut out of the ring once. A terminal's voltage is resampled only if a driven swing asks for it.
- A stream is read, and decoded, whenever 1 MB of it waits. So little decoding is left for the close.
- `tests/native/test_sanitized.py` makes 60,000 calls with random bytes and wrong sizes under the address and undefined-behaviour sanitizers. It found one signed overflow, in a size that was used before it was checked.

| Change, each by itself | Measured | Before | After |
|---|---|---|---|
| The kernels | `fleet`, 1,250 PMUs, in a loop, µs a PMU and window | 550 | 141 |
| The kernels | `bench cost hostile`, cold: decode, cut out and mend, ms | 4.9 | 2.8 |
| The kernels | The same with 30 real PMUs | 20.6 | 7.4 |
| One cut of each span | Live, `hostile`, ms for cutting | 0.47 | 0.16 |
| Voltages on demand, and the sinc's zeros skipped | `bench cost fleet --areas 4`, cut out, ms | 15.5 | 13.6 |
| Frames placed by the second | Live, `hostile`, ms in the decoder | 0.53 | 0.43 |
| Copies from two concentrators merged row by row | 1,000 PMUs twice, in a loop, ms a window | 526 | 250 |

The machine's load moved all figures by up to a fifth between runs.

**The answers.** In 904 replayed windows of `hostile`, `field` and `fleet`, the samples, the terminals, the mended and conditioned signals and the sensors' states were those of the numpy code, to 1 nHz and to single precision. Of 3,840 windows of `bench cost`, none changed its state, and 10 had a mode's figure move by over 0.1%. Why those moved was not traced.

## The slowest closes

A close of 1,000 PMUs takes about 0.14 s, and the leader grants it 0.3 s. Each run had 100 windows, that area and eleven of 30 PMUs, on four cores.

| | Windows in which it was silent, in each run |
|---|---|
| With the kernels | 4, 6, 5 |
| Energy flows taken 32 terminals at a time, in 50 ms where they took up to 290 | 2, 0; and 10 beside other clusters |
| Freed memory kept. The two slow closes in those runs' logs each followed the minute's `malloc_trim` | 0, 0, 0, 0; and 56 while five other clusters shared its cores |

Keeping the memory raised its resident size from 635 to 755 MiB. It takes 0.15 to 0.16 cores.

## What was not done, and wrong guesses

- **I expected decoding to be the cost.** It was 22 ms of 1,700. The cost was the rules that are applied to all 28 s in every window.
- **Conditioning each sample once,** and keeping the result, would save about 70 of the 378 ms. But a spike is judged by its whole span, and a span's ends are reflected, so the answers would depend on when frames came, and an audit could not repeat them. It was not built.
- **A screen with the old code behind it** leaves two paths, and flagged or integer streams get the slow one. Kernels that serve every row took 450 lines.
- Taking numpy out of the reading of status words gained nothing that could be measured in a small area. The first numpy call after a sleep pays for the cold cache, wherever it is.

## Open ends

- A small area's front end, with its loop, takes about 6 ms a window live in a ringdown and 3.3 ms when quiet, against goals of 3.5 and 2.5. Half of a live area's time is the interpreter and a fifth is numpy's dispatch, all of it cold, and no function of the front end has over 1.6%. The next step is one collection of frames fewer in a ringdown, which is 0.75 ms.
- Side by side on four cores, a whole live area of 30 sensors took 16.7 ms a window under `hostile` and 7.1 when quiet. Release 0.6.0 took 26.7 and 10.0. That is one pair of runs of 24 areas.
- 400 windows cannot show that a large area is on time in 99.9%. It is not while its cores are overloaded, and its closes take 0.25 to 1.1 s for the first 25 s after a start.
- Rows that a screen flags are still judged one by one in numpy (`_held`, `_ruled`, `_beats`). If every PMU repeats each value, or gives whole mHz with no usable angle, a window takes three to four times as long. An area of 1,000 such PMUs would be late.
- The Python of the front end grew, although it should have shrunk: the rules stayed, and [waking less](wakes.md) added more than the kernels took away.
