# VD1: a forced swing's emergency turned into "Poorly damped", and lost its source

**Found by** the model that tested the fixes of damping.

**How it showed.** On 5 of 10 grids with a forcing plant, the alarm gave the advice for low damping, its source went, and its event split in two.

**Cause.** A fix of JE7 withheld half of all tones, and the tracker knows a tone only by a certified `forced` mode.

**Fix.** That fix was undone, until the tracker could follow a tone that has no kind ([JE7](je7-undamped-mode-called-forced.md)). That also ended VD4, a tone's alarm that cleared while it sounded, and VD5, a tone's event with a certified damping.

**Test.** `test_vd1_…` in `tests/estimator/test_alarms_of_recordings.py`.

**Cost.** That of JE7.
