# The ringdown's fit at half the cost

## The problem

In `bench cost hostile` the fit took 8.4 of an area's 22 ms a window. By `perf`, 34% of that was numpy and 32% the interpreter. Only 22% was arithmetic.
A fit makes 11 passes, and most of their calls of numpy were on arrays of a few modes. The goal was 3 ms. The arithmetic alone is about 19 MFLOP, or an estimated 0.6 ms at the processor's peak.

**The fit now takes 4.4 ms, with the same answers. The goal was missed.**

## What was kept

Times are CPU ms for each area and window, in 24 processes that are woken in turn. The machine's speed drifted by a tenth, so versions ran side by side on one core where that was possible.

| Change | Gain by itself |
|---|---|
| One kernel each for a pass's rows, its regression and its noise. A blocked Cholesky factor turns the rows into their basis in place. Each family of score tests is one call. Pruning and the prior on decays work on plain floats | 2.5, from separate runs |
| The search for onsets: kernels for filters, forecasts and running maxima, and a sorting network for all columns at once | 0.3, from separate runs |
| Kernels for the line's phases, a step within given limits, and the background's ridge | 0.25 |
| Cheaper mending, which was a change of its own. A draft mends its samples, and the fit is charged | 0.85 |

Which modes there are, the priors, the limits and when to stop are still Python's. The C grew by 383 lines.
Each C file is now a module whose kernels state their own argument types, and one entry point checks those.

## What was not kept

| Design | Fit | At the close, whole area | Votes | Why not |
|---|---|---|---|---|
| As kept (seed 8207, 112 s) | 4.76 | 6.8 | 4,819 | |
| No [drafts](drafts.md) | 3.72 | 10.4 | 4,924 | The whole area saves 1.9 of 14.9 ms, but the close takes half as long again. |
| Start from the last window's poles, with no pencil | 3.96 | 6.9 | 4,351 | A tenth of the votes go, and `audit` would need every window since the onset. |
| Two free passes, three seeking, two final, and no births | 4.50 | 7.1 | 4,638 | It loses nearly as many votes as it saves time. |

Four more gained 0.03 ms at most, in two runs each: AVX-512 clones, numpy's LAPACK in place of scipy's second copy, Horner's rule in place of the FFT,
and plain floats for the estimates and the plan's layout.

## Wrong guesses

- **Plain floats hardly beat tiny arrays.** A loop over seven modes costs as much as the dozen numpy calls that it replaces. They win where a rule skips most of the work, as pruning does.
  The prior on phases went to floats and back.
- **Working in place is a trap.** A plan's trial step is a shallow copy of the fit, and it came to change the fit's own ridge. A reply then depended on earlier plans. No test noticed, and one now does.

## The answers

Of 3,304 windows from five scenarios, 4 changed their state or their number of votes, and 16 of 10,272 votes moved by over 0.1 point.
Noise of one part in 10¹⁵ in the samples does the same to the old code in 7 windows and 4 votes, since a few fits hang on rounding.
`bench accuracy quick` answers 739 of 824 under attack and 390 of 431 without, with 6 misleading modes and no breach, both before and after.
The kernels' tests, and 1,500 odd windows with holes, no noise or huge values, ran clean under the address and undefined-behaviour sanitizers.

## Open ends

- What is left is flat. The passes take 1.6 ms, of which 0.4 is the regression. The checks and estimates take 0.6, the onsets 0.4, the draft's mending 0.4 and the pencil 0.4.
  Under half is arithmetic, and the fit still makes 1,240 arrays. The last 47 lines of C gained 0.25 ms. At that rate 3 ms needs 300 more, which would have to hold the priors and the checks' formulas.
- Drafts now cost an eighth of an area. Where cores are short and delay matters less, they are the first thing to drop. Nobody has measured that at 400 areas since the fit became cheaper.
- About 6% of fits were still made at the close. [A third of those have since gone](live-area-cost.md), and most of the rest fail their forecast.
