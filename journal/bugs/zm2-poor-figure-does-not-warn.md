# ZM2: a poor figure in `/v1/modes` does not warn

**Found by** the model that tested the ambient fixes before 0.8.0.

**How it showed.** After a trip from 9% to 2.5%, the mode had a current figure of 3.5% with `warns` false, for 136 s. All four trips that were replayed showed it.

**Cause.** Where an older ringdown narrows the ambient range, the answer took the ringdown's figure but kept the ambient reading's `warns`.

**Fix.** It takes both from the ringdown. Nothing else was tried.

**Cost.** A mode that has recovered can warn for longer. On 1 of 5 simulated grids whose damping rose from 3.5% to 8%, it warned for 380 s afterwards, where it was 144 s. Nine grids that stayed at 5.6% or 6.5% had no warning.

**Test.** `test_zm2_*` in `tests/gateway/test_modes.py`.
