# What a ringing area's fit costs

## The problem

In a live area the fit took 4.0 ms a window, and its share of the rounds 0.4 ms. The cost study had put the roofline at 0.7 ms, and thought 3.5 reachable. The aim was half, with the same votes.

## The measure

The fit and one plan's quadratic ran on 288 windows of the scenario `hostile`, of which 286 ring. Every version was loaded into one process, and they took each window in turn. Separate runs on the busy machine had differed by 30%, which hid every change.
Emptying the caches before each fit changed no share by more than 0.01.

## Each change by itself

| Change | Time left | Gain |
|---|---|---|
| None: 3.2 ms for the fit and 0.23 for the quadratic, at the machine's quietest | 1.00 | |
| A step's priors and its moves are in C, and `pruned` looks only at neighbours | 0.88 | 0.12 |
| The pencil's eigenvectors are in C: 88 µs for LAPACK's 136 | 0.85 | 0.04 |
| Only the modes that vote are checked, trials are batched in threes, and the sums for a vote's error, check and size are in C | 0.76 | 0.09 |
| LAPACK is called without numpy's wrappers, and what depends only on a span's length is kept | 0.70 | 0.06 |

In `bench cost hostile --areas 16 --seconds 84`, the stage `fit` went from 4.06 and 4.10 ms to 3.29 and 3.01. That stage also holds the conditioning and the draft's forecast, which did not change.

## The same votes

The fit repeats about ten steps and decides between them, so it magnifies rounding. The fair comparison is therefore the old code, with the last bit of its samples changed.

| Of 428 windows, those whose votes or quadratic differ by over | 10⁻⁸ | 10⁻⁶ | 10⁻⁴ | 10⁻² | In their number of votes |
|---|---|---|---|---|---|
| The old code, with the last bit changed | 62 | 21 | 6 | 2 | 0 |
| The new code | 66 | 23 | 8 | 2 | 0 |

In `bench cost`, one window of 672 had four votes in place of two. With the last bit changed, the old code gives that window two, four or five.

## What stands in the way

**The aim of a half is missed.** A sampling profile of what is left has:

| Part | Share |
|---|---|
| The interpreter, numpy's calls and the allocator | 59% |
| Products, Cholesky factors and rows, for about 11 regressions and 5 searches | 23% |
| Eigenvalues and BLAS | 10% |
| Filters, sorts, sines and the other kernels | 8% |

- **The arithmetic alone is 0.29 of the old time,** or about 1 ms. A regression takes 26 µs on average, for an estimated 1.3 million operations in 256-bit vectors. Wider ones would need a second copy of each kernel.
- **The rest is flat.** Outside the kernels, no function has over 2.5% of the time. To reach a half, half of that must go, which means some 300 more lines of C, with the passes' rules among them. These changes took 218.
- **Fewer passes, or a start from the last window's poles,** would change the votes. With such a start, `audit` could not repeat one window from its own samples.

**The wrong guess** was that the eleven steps' Python was a third of the fit. A tracing profiler said so, since it charges each call. Moving most of it to C gained an eighth.
