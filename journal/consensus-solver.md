# The consensus solver

*Rounds after the third are [worked out by the leader](foreseen-rounds.md). "Ballots" and "reports" here are the areas' local estimates and reports.*

## The problem

Every round costs 12 to 45 ms on the network, so rounds are most of the delay. The prototype ran ADMM
on the 20 coefficients of a linear predictor. They are badly conditioned: it needed a full matrix
penalty and 6 to 12 rounds, and an attack could not be read off in points of damping.

## What was chosen

The votes already say how many modes there are and nearly where. So the polynomial has order `2K`,
in partial fractions about those poles. Each coordinate is then a shift of one root, the curvature is
nearly diagonal, and the start is within a fraction of a point. `bench solver` runs every option below; its table
is at the end.

| Trade-off | Finding | Choice |
|---|---|---|
| Scalar or matrix penalty | In these coordinates it hardly matters: 3 to 4 rounds from 0.05 to 5. A scalar stops further from the converged fit, 0.14 to 0.24 point against 0.04 at the 99th percentile, because slow progress looks like rest. | Diagonal, from the votes. |
| Fixed rounds, or stopping once settled | 12 rounds give the same error as stopping. One round keeps the answered share and a third of the gain over the median. | Stop once settled, but after 3, which reciprocity needs. |
| Over-relaxation | No fewer rounds, but it stops half as far from the converged fit. | 1.5. |
| ADMM or one-shot Gram matrices | The same answer in 1 round trip instead of 3.8, for 302 bytes instead of 228. | ADMM, as the product's stated method. On these numbers alone, the one-shot exchange wins. |
| Checkpoints of state, or of events | Replaying reports and replies needs no second description of the state, and costs what the solve did. | Events: 99 kB, then 22 kB a round, at 400 areas and 3 modes. |

## What failed

**The first ADMM was worse than not running it.** With the votes' median added to the benchmark as a
floor, the rounds raised the error from 0.332 to 0.372 point and lost 0.9 point of answered share.

The first guess was the weighting. Capping precision at 0.4 point instead of 0.7 helped a little.
Dropping areas that cast no vote on a mode halved the bias but did not remove it. The cause was the
regressors: linear prediction from noisy data reads damping low, by 0.5 point on uncertain modes.

| 677 modes, 100 areas | Error, rms | Beyond 1 point |
|---|---|---|
| Median of the votes | 0.314 | 15 |
| Prediction from the data | 0.328 | 17 |
| The same, voters only | 0.325 | 17 |
| Regressors from a fitted model | 0.293 | 12 |
| The same, with no box | 0.276 | 7 |

Areas now predict from their own fitted ringdown. The last row is the price of the box: the joint fit
is sometimes right where the votes' median is not, and P4 does not let it go there.

## Letting consensus carry the answer

The rounds move a damping by 0.03 point in the median, inside a box that the votes have fixed. Yet
pooling is what could find a mode that no single area can measure. The other design certifies the pooled
root itself. Each area returns its own data's pull on the root, clipped to 1, so `f` liars move the sum
by at most `f`, and the honest-only root lies where the sum is within `f` of zero.

It was measured as a ceiling: every peak in the plan, a bracket of a whole point each way, no allowance
for liars having touched the plan, and no gate. These are 92 windows of 100 areas, with the earlier fit.

| Solver | Answered, of 226 | Error, rms points | Roots over a point from any mode |
|---|---|---|---|
| Median of the votes | 83.6% | 0.54 | 14.5% of 317 |
| **The product** | 84.1% | 0.54 | 13.6% of 317 |
| Scores that are full at a pull of 0.02 | 85.0% | 0.56 | 28% of 408 |
| At 0.1 | 85.0% | 0.52 | 27% of 402 |
| On each area's own scale | 85.0% | 0.58 | 29% of 411 |

It gains two modes, and publishes 70 more that are wrong. The bracket shows that liars cannot move a root,
not that the root is right, and what the areas get wrong they get wrong together. With so little to win,
no proof was attempted. It would have to cover scores that depend on a plan which liars have shaped.

## The solvers side by side

`./run bench solver --grids 21 --areas 200 --seed 9600`: 48 windows of 200 areas, 119 answerable modes, and no attack.

| Solver | Rounds, mean | Bytes from an area | Answered | Error, rms points | Roots over 1 point from any mode |
| --- | --- | --- | --- | --- | --- |
| **Product** | 3.0 | 192 | 96.6% | 0.212 | 11.1% of 180 |
| Every round asked of the areas | 3.9 | 254 | 96.6% | 0.213 | 11.1% of 180 |
| Rounds fixed at 50 | 50.0 | 3200 | 96.6% | 0.212 | 11.1% of 180 |
| One-shot Gram matrices | 1.0 | 351 | 96.6% | 0.212 | 11.1% of 180 |
| Median of the votes | 0.0 | 0 | 96.6% | 0.217 | 11.1% of 180 |
| Bounded scores, full at 0.1 | 1.0 | 0 | 98.3% | 0.237 | 40.1% of 287 |
| Textbook ADMM, unchecked roots | 50.0 | 3250 | 95.8% | 0.234 | 13.7% of 183 |

A root more than a point from any mode is usually a rough one, whose interval says so.

## Lies in the rounds at 400 areas

In `./run bench attacks --grids 12 --trials 20 --seed 9500` on release 0.6.0, a tenth of 400 areas lie. Arbitrary replies moved textbook ADMM by 92 points in the median. No attack moved ours by over 0.74 point, not even one that saw all honest votes.
