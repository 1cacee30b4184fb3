# QG6: several loud healthy modes are called sustained

**Found by** a model that reviewed [the rule for a swing that is large on average](../plain-rules-for-swings.md), with a generator of its own.

**How it showed.** Load noise drove modes of 0.6, 0.75 and 0.9 Hz to 12 mHz rms each, and all had 8% of damping. Three of three grids raised an unconfirmed "Sustained oscillation" alert within four minutes. None did before the rule.
With two such modes, one of two grids raised advisories. One mode of 12 mHz, or three of 8 mHz, raised nothing on two grids each.

**Cause.** The mean is of the largest swing within a factor of 1.5 in frequency. So several modes fill it together, although none is large on average.

**Open.** No fix has been tried. A swing that strays is at one frequency at a time, while these modes are seen side by side.

**Tests.** `tests/known/test_steps_and_harmonics.py`.
