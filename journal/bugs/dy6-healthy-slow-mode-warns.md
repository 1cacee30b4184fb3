# DY6: a healthy slow mode that swells can warn of a fall

**Open.** The estimator that is described below has been replaced by [the learned ambient series](../ambient-learned.md), which has the present figures. The test is `test_dy6_*` in `tests/known/test_ambient.py`.

**Found by** a model, with `bench days ordinary`.

**How it shows.** In 64 simulated hours, two modes at 0.2 Hz and about 8.5% warned. One had dropped from 29%, and the other had drifted from 11%.

**Cause.** For a minute or two, their samples fitted a poor damping better than one of 6%. So slow a mode completes few cycles.

**Tried.** A margin of 2 over the [healthy rivals](../ambient-rivals.md), in place of 1, raised the median warning of a true fall from 70 to 112 s.

**Narrowed.** The margins are now set for [one false warning a week](../ambient-false-rate.md), and a new simulated week had one, at 0.19 Hz. A lower rate would delay every true warning.

**Test.** `test_dy6_*` in `tests/known/test_ambient.py`.
