# The consensus solver

*Rounds after the third are [worked out by the leader](foreseen-rounds.md). "Ballots" and "openings" here are the areas' local estimates and reports.*

## The problem

Every round costs 12 to 45 ms on the network, so rounds are most of the delay. The prototype ran ADMM
on the 20 coefficients of a linear predictor. They are badly conditioned: it needed a full matrix
penalty and 6 to 12 rounds, and an attack could not be read off in points of damping.

## What was chosen

The ballots already say how many modes there are and nearly where. So the polynomial has order `2K`,
in partial fractions about those poles. Each coordinate is then a shift of one root, the curvature is
nearly diagonal, and the start is within a fraction of a point. [method.md](../docs/method.md) has the
current table from `bench solver`, which runs every option below.

| Trade-off | Finding | Choice |
|---|---|---|
| Scalar or matrix penalty | In these coordinates it hardly matters: 3 to 4 rounds from 0.05 to 5. A scalar stops further from the converged fit, 0.14 to 0.24 point against 0.04 at the 99th percentile, because slow progress looks like rest. | Diagonal, from the ballots. |
| Fixed rounds, or stopping once settled | 12 rounds give the same error as stopping. One round keeps the answered share and a third of the gain over the median. | Stop once settled, but after 3, which reciprocity needs. |
| Over-relaxation | No fewer rounds, but it stops half as far from the converged fit. | 1.5. |
| ADMM or one-shot Gram matrices | The same answer in 1 round trip instead of 3.8, for 302 bytes instead of 228. | ADMM, as the product's stated method. On these numbers alone, the one-shot exchange wins. |
| Checkpoints of state, or of events | Replaying openings and replies needs no second description of the state, and costs what the solve did. | Events: 99 kB, then 22 kB a round, at 400 areas and 3 modes. |

## What failed

**The first ADMM was worse than not running it.** With the ballots' median added to the benchmark as a
floor, the rounds raised the error from 0.332 to 0.372 point and lost 0.9 point of answered share.

The first guess was the weighting. Capping precision at 0.4 point instead of 0.7 helped a little.
Dropping areas that cast no vote on a mode halved the bias but did not remove it. The cause was the
regressors: linear prediction from noisy data reads damping low, by 0.5 point on uncertain modes.

| 677 modes, 100 areas | Error, rms | Beyond 1 point |
|---|---|---|
| Median of the ballots | 0.314 | 15 |
| Prediction from the data | 0.328 | 17 |
| The same, voters only | 0.325 | 17 |
| Regressors from a fitted model | 0.293 | 12 |
| The same, with no box | 0.276 | 7 |

Areas now predict from their own fitted ringdown. The last row is the price of the box: the joint fit
is sometimes right where the ballots' median is not, and P4 does not let it go there.
