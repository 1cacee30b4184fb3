# GU1: a cycling load's harmonics raise emergencies of low damping

**Fixed** by [the learned ambient series](../ambient-learned.md). Its votes were fitted to square waves and their harmonics, and a low reading that is likely to be a tone is no vote. A range lies wholly under 5% only with a warning.

**How it showed.** A data centre's square wave of 60 MW at 0.1 Hz raised three false emergencies, one of which stood for 19 minutes.

**Test.** `test_gu1_*` in `tests/estimator/ambient/test_forcing.py`.
