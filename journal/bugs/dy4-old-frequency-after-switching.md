# DY4: after switching, a mode keeps its old frequency for minutes

**Found by** a model, with `bench days switching`, in which every frequency falls by 3 to 15% at once.

**How it shows.** In the next 20 minutes, 4.6% of the figures mislead on 8 tuning grids, and 11.9% did in release 0.6.0. Most are over 0.03 Hz from their mode. A model that spans the change sees one wide peak, so the damping reads too high.

**Cause.** A well damped mode is about as wide as such a move, so the samples show it only at about 0.1 nat a second. The tracker lets a frequency drift, but not jump. `find_shift` needs 144 s of samples, and runs only when the model is fitted again, every 4 minutes.

**Tried.** See [the tracker](../ambient-tracker.md#when-the-grid-itself-changes).

**Not tried.** Jumps of frequency in the tracker's states. Or using the ringdown that switching starts, which the window series already measures.

**Test.** `test_dy4_*` in `tests/known/test_ambient.py`.
