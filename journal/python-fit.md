# The fit in Python, with three kernels

## The problem

An area's fit is half of its CPU, and all areas want a core at the same instant. With
[tied phases](disturbance-phases.md) it takes about 13 passes, each some hundred numpy calls on arrays too
small to repay them. So 0.2.0 moved the whole loop to C: 1,212 lines, and 2.5 ms a fit. (Its own
Gram-Schmidt loops took 1.6 ms a refinement, scipy's BLAS 1.2, and score tests in batches 0.85.) But
that was the estimator's heart, model order, priors and stopping included, and nobody who works on
grids could read it or try a change in a minute. The [model check](model-check.md) needed dozens of such tries.

## Options

Times are for one fit on 256 ringdown windows, beside 0.2.0's on the same busy machine.

| Option | Outcome |
|---|---|
| Plain numpy, every pass as a few fat array steps | 8.1 ms against 3.6, with the band already widened to 2.3 Hz. It answered 881 of 936 modes against 885. |
| **Numpy, and three C kernels** | 1.8 times 0.2.0 against 2.3. The kernels take 6, 2 and 3 µs where numpy took about 35, 50 and 25. |
| A fourth kernel, for the Cholesky inverse | 14 µs against LAPACK's 20, in a pass of 300. Dropped: one routine then serves the fit, the onsets and the ambient fit. |
| Numba for the kernels | The largest kernel ran in 6 to 8 µs, as in C. But importing it and loading one cached function took 0.35 s and 76 MiB of private memory, and 1.4 s and 92 MiB the first time. It installs 208 MB. |

A forked area would share numba's memory, and dirtied only 0.3 MiB of it. But an area that runs alone
on its machine would not, every command would start slower, and a service needs a writable cache. GCC
is a smaller price for 200 lines. Compiling the *rules* with numba was not tried: they would be C
again in all but syntax.

One kernel serves every derivative. It gives the whitened bins of t^n exp(pt) from any moment on, and
so the starts, the poles' slopes, trial modes, restarts and the drift test.

## What was kept, and what went

Each row changes one thing. *Simulated* is 176 tuning grids of 30 areas under 0.2.0's coordinator,
where differences under about 6 modes are noise. *Outside* is 27 ringdowns from ANDES and TOPS with one
sensor an area: the areas' estimates within 1.5 points of a mode that a central fit finds.

| Change | Simulated, of 936 | Outside, good votes | Outcome |
|---|---|---|---|
| None | 881 | 5,837 | |
| Phases unrelated | 835 | 5,288 | Kept |
| Decay rates unrelated | 849 | 5,631 | Kept, and loosened from 17% to 22% |
| Decay rates alike, with no trend | 863 | 6,085 | See below |
| Damping ratios alike | 876 | | No simpler |
| No search for missing modes | 874 | 5,778, against 5,920 | Kept |
| No shrinking of the background | 866 | | Kept |
| No extra threshold for an odd decay rate | 877 | | Dropped |

The trend a + bω² is our simulator's own law, so it was the suspect. Outside, a flat trend gave 4%
more good votes, but 45 wrong modes against 36, and no prior at all gave 4% fewer good votes and 31
wrong. So the prior pays a little there and its trend is a draw; on our grids the trend is worth two points.

On the 619 hardest modes, two rules that kept votes off tones' shadows and faint echoes changed nothing
once unresolved pairs were merged, and went. A third channel gave 0.2.0 nine more of them for 58% more
CPU. Here it gave 0 to 5 for 25% to 57% more, and went too. That is the one known loss.

## Each part, on fresh seeds

`./run bench local_fit --grids 16 --seed 8000`. So few grids cannot rank the smaller parts. No variant misled in any mode.

| Local fit | Answered, of 128 | Coverage |
| --- | --- | --- |
| As shipped | 122 | 98.4% |
| One channel | 120 | 99.2% |
| Decay rates unrelated | 119 | 99.0% |
| Phases unrelated | 121 | 98.6% |
| No search for hidden disturbances | 119 | 98.4% |
| No search for missing modes | 123 | 99.0% |

## Wrong guesses

- **That the wider band would need a second fit.** One fit to 2.15 Hz answered as many modes as one to
  1.4 Hz, for a quarter more time.
- **That aliasing needed a better filter.** The fit needs none, as it can take its bins from the
  undecimated samples. Only the onsets and the pencil got one.
- **That an absolute size could decide what is worth a fit.** 1.5 mHz lost no simulated answer, but
  called a noise-free 18% ringdown quiet. A swing that comes or goes now counts at any size.
- **That taking the decay prior out of a mode's own value was too linear.** A curved correction, two
  last passes without the prior, and a correction for bias all changed nothing.
- **That crowded modes lost votes for want of data.** The residual within 1 rad/s of the pole had
  no freedom left, and the error divided by it. A wider band gained 6 of 645.
- **That a tidy-up could change no figure.** It changed a third of the fits, and so did noise of 10⁻¹⁴ Hz,
  in 0.2.0 as well. A needless background term was shrunk a thousandfold each pass, until rounding set
  it free again. With that stopped, 3 fits of 135 still differ, all on spans under 12 s.

## Looking for more answers

Misses were listed by cause on two sets of grids of 40 areas, mostly `damped`, in their first answerable
windows. Of 76 misses on the first, 49 were published over a point off and 21 were too uncertain; 72 were
on `damped` grids. The areas share that error: their plain median is within a point for 247 of those 303
modes, and no weighting of the votes reached more than 249. Differences under about 6 modes are noise.

| Change | First set, of 387 | Second, of 382 | Wrong of about 470, weak second disturbance |
|---|---|---|---|
| None | 311 | 300 | 4 |
| One stage, with no draft | 313 | 294 | 3 |
| Pairs merged within 0.8 bin, not 1.5 | 319 | 299 | 5 |
| Pairs spared if both die within the span | 316 | 297 | 4 |
| Decay rates alike to 12% (first set) or 14% | 319 | 300 | 9 |
| A pole needs a chi-squared of 7 (first set) or 9, not 13 | 315 | 304 | 10 |
| A third channel, for 27% to 61% more CPU | 317 | 305 | |

None was taken. What won on the first set mostly vanished on the second, or let wrong modes through.
Only the third channel lowered the mean error on both, by 4%. A correction for bias, other phase spreads,
an earlier or later start, and more background terms gained no more than noise.

On the traps' controls, with 20 areas, 97 of 114 misses were faint modes withheld as too uncertain. The
error grows with the span even after a mode has died, so the mode's own duration was tried in its place.
On nine fresh seeds that answered 3,700 of 4,089 against 3,666, but 29 were wrong against 21: one in ten
of the modes that it added. It was not taken.
