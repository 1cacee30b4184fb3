# The fit's inner loops in C

## The problem

An area's fit was half of its CPU, and all areas want a core at the same instant, so it was also half
of the delay. It took 3.5 ms for about five passes, each some hundred numpy calls on arrays too small
to repay them. [Tied phases](blow-phases.md) need up to 28 passes: in numpy, a version with 14 took
7.7 ms without its conditioning.

## Options

| Option | Outcome |
|---|---|
| Only the linear algebra in C | Dropped on paper: the rules between passes are most of the calls. |
| Numba | Not tried. It needs no compiler, but compiles on first use and adds LLVM to every area. |
| C with its own Gram-Schmidt loops | 1.6 ms a refinement. Short dot products spent their time in reductions. |
| C with scipy's BLAS and LAPACK | 1.2 ms, and no code for particular processors. |
| **The same, with score tests in batches** | About 0.85 ms. Each product first copies the whole basis, so a batch shares that. |

The whole fit is then about 2.5 ms on a stiff grid. What is left is conditioning, onsets and the
pencil, which stay in numpy. The Python versions of the moved code were deleted, so each rule is
written once; `bench local_fit` still switches parts off through `Tuning`.

On a noisy host, the 400-area service went from 3.7 to 4.0 cores to 2.7 to 3.1.

## The price

The saving went into accuracy where a grid is hard. On `bench analyze`'s grid the new fit takes as
much CPU as the old (108 and 109 s, against 107 and 116), and gets 132 modes right for 130.

Installing from source needs a C compiler, and a wheel is now for one platform. A fault in C ends the
area's process, so the entry points check every size.

## What went wrong

- A window with no onset passed NaN for the blow's time into the first step, and every such fit
  failed. The tuning windows nearly all have an onset, so only the unit tests saw it.
- A tone exactly on a Fourier bin has no residue, as its first and last states cancel. Steps that
  held the residue fixed lost its phase. They now hold the first state fixed.
- The problem that ADMM solves was first linearised at the plan's poles, and overshot a wrong plan by
  a quarter. It is now linearised at the area's own pole, where it has one.
