# NJ5: answerable modes go unanswered

**Found by** the model that read the journal for flaws that had no id.

**How it shows.** The core grids' answered share is 94%, and the goal is 99%.

**Cause.** Of 2,736 answerable modes on 100 new grids, 3.3% were withheld as too uncertain, and 1.2% were published over a point from the truth. The rest had too few votes, or no kind. The family `damped` answers only about three in four, and a fit that is told the truth answers 78 to 89% of those.

**It is open.** [The fourth fitting](../fourth-fitting.md) tried more signs, a larger network, and publishing swings of no kind. None gained more than half a point on the core. The limit on the risk trades these answers against [JE1](je1-safe-figure-after-a-fall.md), so more must come from the areas' fit.

**Test.** `test_nj5_*` in `tests/known/test_ringdowns.py` is expected to fail.
