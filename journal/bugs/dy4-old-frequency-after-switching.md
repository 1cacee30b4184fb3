# DY4: after switching, a mode keeps its old frequency for minutes

**Found by** a model, with `bench days switching`, in which every frequency falls by 3 to 15% at once.

**How it shows.** In the next 20 minutes, 4.6% of the figures mislead on 8 tuning grids, and 11.9% did in release 0.6.0. Most are over 0.03 Hz from their mode. A model that spans the change sees one wide peak, so the damping reads too high.

**Cause.** A well damped mode is about as wide as such a move, so the samples show it only at about 0.1 nat a second.

**Narrowed.** The tracker now [looks for a jump every 6 s](../ambient-rivals.md), in all modes together. On the same 8 grids, misleading figures fell from 5.2 to 2.0%.

**Fixed.** On 1 of 16 grids, a mode at 6.4% also warned, as its rivals were weighed under the old grid's model. [They now allow for that](../ambient-false-rate.md).
An old frequency can still stand for up to 170 s. The samples do not tell it sooner, so the manual gives it as a limit.

**Not tried.** Using the ringdown that switching starts, which the window series already measures.

**Test.** `test_dy4_*` in `tests/estimator/ambient/test_rivals.py`.
