# Where native kernels pay, and where they do not

## The problem

An area of 0.4.0 took 18.5 ms a window under `hostile` and 7.5 when quiet, against goals of 14 and 5.5. We sampled 70 live areas line by line,
and ran `perf` on 40. In a quiet area 40% of the time was the interpreter, 24% numpy, 12% the kernel and 10% libc. No line was over 3%.

## What was built

Times are for one call in a warm process, on a busy machine.

| Step | Before | After | An area's gain, ms a window |
|---|---|---|---|
| The regression of one Gauss-Newton step (45 unknowns, 108 data): Gram matrix, inverse Cholesky factor, basis, solution, leverages | 104 µs | 58 µs, of which 31 in C | about 0.3 in a ringdown |
| Energy flow, 8 terminals and 2 swings: the tapered Fourier sums | 440 µs | 295 µs | about 0.2 |
| A signal's bends, with their sum, largest and count of zeros | seven passes | one, of 8 µs | about 0.15 |
| The frames' checksum, eight bytes at a time | 2.3% of a quiet area | | about 0.1 |

The last column is estimated from the profile, as each is smaller than the noise of a live run. At these sizes a call into BLAS or LAPACK costs more than
its arithmetic, and numpy and scipy each bring their own OpenBLAS to warm up. An earlier [Cholesky kernel](python-fit.md) alone had gained too little.

Not doing the work gained more than doing it faster:

- Energy flows were worked out for every swing with no trend, which is nearly every swing of a ringdown, and nobody read them. With the rule in
  `monitor._driven_hz`, three grids each of `forced` and `limit-cycle` named their source in the same 194 windows, and never wrongly.
- A timer woke every area each 2.5 s to see whether its stream had fallen silent. The reads now notice that.
- A report was clipped field by field in numpy, which cost 0.3 ms for two swings.

## What was left alone

| Idea | Why not |
|---|---|
| The rest of a pass in C | After the regression, no line of a pass is over 2% of a fit, and most are priors and rules. |
| A transform for the search for peaks | It is 13 transforms in 56 µs. numpy's own takes 92, and padding beforehand or to 16 rows gains nothing. |
| Keeping an area's quadratic while its plan maps to the same modes | It would be exact, but gains about 0.2 ms, and nothing in the slowest windows. |
| Huge pages for the interpreter's code | Its segments are not aligned, so it would mean remapping a running library. Not tried. |

## Memory

An area keeps freed memory, so its size is that of its worst window. `tracemalloc` in live areas showed the search for spikes: just after a start,
most of the window is a bridged gap, every real sample is a candidate, and each was gathered 17 wide four times over. That was 2.7 MiB for 21 sensors.
It now gathers in two stages, with the same results bit for bit. Returning freed memory once a minute saves 0.5 MiB more.

`analyze` kept two windows of every area's signals: one until the ambient level had learnt from it, and one because the slow history was a view of it.

## Wrong guesses

- That `#pragma omp simd` would make a good dot product. Explicit vectors were a quarter faster.
- That the cost was the code's. The same areas take 14 ms at 50 to 70 areas and 18.5 at 400, where all 32 vCPUs work at once and share cores and caches.

## Where that leaves us

Beside 0.3.0 on an idle machine, at 400 areas. Other changes to the services are in the cores.

| | 0.3.0 | Now | Goal |
|---|---|---|---|
| Cores, `hostile`, one run | 5.96 | 4.02 | 0.6 times |
| Cores, quiet | 3.01, 2.85, 2.96 | 2.03, 2.20, 2.00 | 0.6 times |
| MiB an area, `hostile` | 16.1 | 17.3 | 16.5 |
| `analyze`, times real time | 3.2, 3.0, 2.9 | 4.3, 3.7, 3.4 | 5 |
| `analyze`, MiB | 572 | 555 | 570 |

Over half of `analyze` is the fit, at 11 steps of some 150 small numpy calls. Only fewer steps, or rules in C, would close that gap.
