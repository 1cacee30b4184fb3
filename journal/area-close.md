# An area's close, and areas of many streams

## The problem

Eleven or twelve areas share a core and close at once, so each millisecond after an area's last frame costs eleven in the delay. b56f6088 takes about 7 ms there, and 17 in a whole window. The goals were 3 and 11, with the same reports.
**Both are missed. The close is a tenth shorter, and the whole window 2 to 6% cheaper.** A second problem was that an area's cost grew with its streams. That part went better.

Other work kept the machine's 32 cores full, and the same code varied by a half from run to run. So two replays of `bench cost` took turns on one core, window by window, and like sides then agreed to about 2%. Compare only within a row.

| ms a window, three seeds | Before | After |
|---|---|---|
| `hostile`, at the close | 5.89, 5.98, 5.64 | 5.19, 5.54, 5.04 |
| `hostile`, in all | 12.9, 13.1, 12.4 | 12.1, 12.8, 11.9 |
| `quiet`, at the close | 4.82, 3.88, 4.42 | 4.32, 3.63, 3.99 |
| `quiet`, in all | 6.9, 5.5, 6.4 | 6.6, 5.5, 6.2 |
| `hostile`, at the close of windows with a gap, two runs | 8.51, 8.12 | 7.02, 6.98 |
| 1,000 PMUs in 10 streams that come together, at the close, one run | 201 | 178 |
| The same in 100 streams | 318 | 232 |

The seeds were 8121 to 8123, and "before" is 0630d9b7. **The rules that were added since b56f6088 cost nothing that shows:** in the same kind of runs, b56f6088's close took 6.89, 5.94 and 5.38 ms, for 6.88, 6.00 and 5.45.
A replay has no links and ships nothing. Live runs of 36 areas were too noisy to show a tenth, so the gain in the whole delay is not measured here.

## Many streams

One live area read 1,000 PMUs at 60 frames a second from mock concentrators, whose latencies were spread over 0.3 s. Old and new ran at the same time, on two cores each. The figures are ms a window, of the 2,000 that a core has.

| Streams | Before | After |
|---|---|---|
| 10 | 403 | 324 |
| 100, six runs | 708, 617, 547, 682, 617, 849 | 567, 492, 676, 554, 550, 615 |
| 250, before the caches were sized | 952 | 839 |
| 500 | **1,992, and behind** | 945 |

The last two runs of 100 streams had the sampler on. Four things grew faster than the streams did.

| Cause | Fix | Gain by itself |
|---|---|---|
| While a window waited for its last frames, every look read every stream. Each small read also became a run to pack. | A look reads only the streams that are due and have not come. All are read once more as the window closes, for frames that came out of order. | From 665 to 512 with 100 streams, in one run each, together with the next row's first step |
| Caches held 64 or 256 layouts. An area reads its streams in turn, so one stream too many makes every look-up miss. | [They are sized by the streams.](bugs/many-streams-fill-a-core.md) | From 1,978 to 1,004 with 500 streams |
| Each link woke by itself every 20 s, and each such wake read all the others. | They wake together, between two windows. | About 60 of 750, by the profile |
| Absent sensors were counted by comparing each stream with each. | One table | Not measured |

An area of over 200 sensors whose streams all come together has nothing to prepare, so it now reads and decodes 0.3 s ahead. That moves about 25 ms out of the close with 100 streams. In smaller areas the wake cost more than it gained.
A station's second voltages are now compared while later streams are awaited, and only their last 8 s are cut out. That took 33 ms off the close of those mock PMUs, which have eleven each.

**What is left is about 1.3 ms for each stream,** and grows no faster than they do. The largest part is the timing of an unsteady link, with one system call for each frame: 30 ms with 100 streams.

## Each change to the close by itself

The figures are sampled µs of the functions that changed. The two profiles had different loads, so only the paired rows above are firm. These changes together gained 9 to 12% of the close.

| Change | Before | After |
|---|---|---|
| A draft prepares its forecast and its votes, and the close only tests them | 345 | 110 |
| The search for a beat is two kernels, in place of 80 by 80 matrices | 185 | 40 |
| The levels' powers are worked out when they are learnt | 55 | 0 |
| The fast band's signals are scaled and screened by kernels | 275 | 125 |
| Choosing sensors uses mending's bends again | 80 | 0 |
| One pass finds the bank's highest ratios, for its leads and the search apart | 295 | 255 |
| Ranges, masks and gaps are kernels, and the transform has steps of four | Not measured apart | |
| Rows that share their gaps are treated once, in paired runs of such windows | 7,380 and 7,180 | 7,030 and 7,170 |

A ringing window now makes 1,700 arrays, where it made 2,060.

**The answers.** No figure differed by 0.1% in 7,400 replayed windows. They were of `hostile`, `quiet`, `forced`, `field`, `converter`, `limit-cycle`, `false-alarms`, `unstable`, `fleet` and 100 streams.
`bench accuracy quick --fraction 0.5 --seed 9300` and `bench detection --seed 43000` (1 trial, 2 band trials, 1 hour, 60 mixes) print the same scores before and after.

## What failed

| Trial | Result |
|---|---|
| Counting delivered frames by the run, in commit dd1a8c6e | 1% with 100 streams, nothing in a small area, and a second path. Undone. |
| Comparing a draft's samples in place, and not as copied bytes | Slower: 117 µs for 90 |
| Loops over the stations in plain Python, in place of small arrays | A generator over 30 stations makes 60 calls. Only `map` and `max` over lists were kept there. |

## What stands in the way

- **Four fifths of the close are not in kernels.** By the sampler, our kernels have 20% of it, and calling them 3% more. The interpreter has over half. No function makes over 1% of a window's calls, so 3 ms would take whole stages in C, with their rules, or fewer rules.
- **Cold data is not the cause.** In a loop over recorded windows, detection took 3.0 ms. After 8 MB of other data had passed through the caches, it took 3.1. After a sleep of 20 ms, it took 5.2. We infer that a core which has been idle, or lent to another machine, has forgotten the code's branches and pages.
- **Nearly all of the close needs the last frame.** Each size is read over the newest cycles, and spikes, held values and switching are judged by the whole span. Keeping the older 18 s could spare only passes over samples, which are a tenth of the close. [Detecting ahead](shorter-path.md) halves the close, but changes which swings are told.

## Wrong guesses

- We summed the profile's small items to a fifth of the close, and got a tenth. Whichever step first calls into numpy pays to bring it in, so half of each saving moved on to the next step.
- We expected the first ringdown after a start to set the p99, as its code has never run. Its close does take twice as long, but the slowest records of a live run came later.
