# AD18: a healthy grid gets groundless warnings

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Ordinary wander under 0.05 Hz passes for a growing swing. With a mode of 0.03 Hz and 20% damping under load noise, one area gave such a warning in 4 of 6 runs of 20 minutes. A switching load also raised 6 alarms in 2.5 hours.

**Cause.** A slow swing's trend is judged from about three cycles, which noise can make grow.

**Open.** No fix has been tried. The test shows the wander alone, as a load's tone is a real swing.

**Test.** `test_ad18_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
