# ZM1: a rough old ringdown displaces a healthy ambient figure

**Found by** the model that tested the ambient fixes before 0.8.0. It was never released.

**How it showed.** In replays of three recordings, `/v1/modes` gave a healthy mode of 6.5% as a current 4.0%, in 16 answers.

**Cause.** An older ringdown counts if it lies within the ambient interval, and [JE42's fix](je42-sinking-mode-certified-as-safe.md) had lowered that interval's end.

**Fix.** `_sharpened` leaves the allowance for a slide out of that comparison. None of the 16 is left. Nothing else was tried, and no cost was seen.

**Test.** `test_zm1_*` in `tests/gateway/test_modes.py`.
