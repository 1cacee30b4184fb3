# ES27: a faint mode whose damping fell lost its alarm

**Found by** the model that tested the fix of ES26.

**How it showed.** A ringdown of 4 mHz fell from 6% to 2%. Release 0.5.0 raised an alert at 50 s and an emergency at 52 s. With the fixes of ES1 and ES26, nothing rose, and three records left the mode out.

**Cause.** A withheld mode that may be poorly damped is listed only while some area reports a swing. That also dropped a mode which would have been published but for its fall.

**Fix.** A mode with `falling_from_pct` is always listed. On four of the tester's recordings, the alarms now come in the same windows as in 0.5.0. `bench alarms` gave no nuisance alarm in 0.4 h of `default` (seed 4410) and 0.6 h of `quiet` (seed 4420).

**Test.** `tests/offline/test_faint_fall.py`.

**Cost.** None was seen.
