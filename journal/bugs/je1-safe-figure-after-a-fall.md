# JE1: a safe figure is still published after the damping has fallen

**Open,** and about as frequent as in 0.8.0, but for more figures from 7 s on: see [the chance of a fall](../chance-of-a-fall.md). Two tests in `tests/estimator/test_falls.py` that passed in 0.8.0 are [expected to fail](../error-model.md#the-three-cases-that-080-passed).

**Found by** the model that read the journal and the manual for flaws that the known issues left out. It is [ES1](es1-old-damping-after-a-fall.md) again.

**How it showed.** After 88 new falls, 45 stale figures were published in the first 4 s, 16 in the next 3 s, and 10 after that.

**Cause.** A fit weighs a ringdown's loud first seconds most. If the mode has nearly died away when its damping falls, the rest of the window hardly shows the fall.

**Fixed in part.** [Less doubt now withholds a safe figure late in its ringdown](../shared-errors.md#withholding-the-figure-and-keeping-the-alarm). On 165 new falls, the stale figures from 4 s on fell from 30 to 11, and those before that from 93 to 79.
[Rival fits and a plain stricter doubt](../shared-errors.md#a-stricter-doubt-of-a-fall) had failed. The rest is open.

**Cost.** With CO14's rule, the core answers 89.5% for 92.0%, and faint, well-damped ringdowns lose up to a quarter of their figures. No alarm came later.

**Test.** `test_less_doubt_withholds_…` in `tests/estimator/test_falls.py`. `test_je1_*` in `tests/known/test_damping.py` is still expected to fail.

## No estimator can end it and still answer

A fall is a power that follows the mode's speed. Give a healthy twin of the grid that same power as a further load, on top of the same load noise. Its samples then differ from the fallen grid's by far less than the sensors' noise.
Take half the squares of the added load over the load noise's variance, and half the squares of what still differs over the sensors' variance. By the chain rule, the mean K of that sum bounds the Kullback-Leibler divergence of the fallen grid's samples from a healthy grid's.
This uses the simulator's own, real noise, so ES1's objection to circular noise does not apply. It holds for an estimator that pools every sensor, and is told the grid and all that happened up to the fall.

Let any estimator publish the safe figure with a chance p on the healthy grid, and q on the fallen one. Then q ln(q/p) + (1 − q) ln((1 − q)/(1 − p)) ≤ K. To be never stale, it must keep p under 1 − e^(−K).

| Seed of `bench falls` | Falls to | Seconds since | K, over 12 draws of the noise | The most that p can be |
|---|---|---|---|---|
| 193 | 2.7% | 3 | 0.32 ± 0.03 | 27% |
| 193 | 2.7% | 5 | 0.81 ± 0.08 | 56% |
| 193 | 2.7% | 7 | 1.5 ± 0.2 | 77% |
| 1107 | 1.7% | 9 | 2.4 ± 0.3 | 91% |
| 104 | 1.3% | 4.6 | 10 ± 1 | No useful bound |
| 1030 | −0.6% | 4.3 | 155 ± 2 | No useful bound |

`tests/support/twins.py` builds the twin, and `test_load_noise_can_copy_…` checks the first two rows. Since K is always finite, any samples that a healthy grid can give, a fallen one can give too. So only an estimator that never publishes is never stale.

**This does not excuse every stale figure.** Of 50 that an earlier form of the rule left on the tuning set, the added load's part alone was over 25 in five, as in the last row. A better estimator might tell those.

## The price of going further

These are from 410 tuning falls, with 86 stale figures from 4 s on and 203 before that. The rule withholds by the doubt times the number of readings.

| Limit | Stale figures left: before 4 s; later | Core answers lost |
|---|---|---|
| 15 | 182; 40 | 5.5% |
| 12 | 169; 24 | 8.8% |
| 8 | 126; 13 | 17% |
| 4 | 55; 2 | 36% |
| 2 | 16; 0 | 56% |

## A third pass

On 100 more falls, 6 figures on 4 grids were stale from 4 s on, with or without [the rule that remembers a failed check](../shared-errors.md#a-doubt-that-was-forgotten). No witness failed the check in those six windows. Remembering an earlier doubt of a fall would remove one of them, and 8% of the core's answers.

## After release 0.9.0

[A fourth fitting that is not shipped](../fourth-fitting.md#stale-figures-bursts-and-lost-answers) leaves about a tenth fewer stale figures. Withholding a mode that has sunk under the noise would remove a third of the later ones, but costs 3 points on the core and 22 on `machines`. **The bug is open.**
