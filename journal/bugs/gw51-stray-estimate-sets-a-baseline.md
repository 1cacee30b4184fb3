# GW51: one stray estimate became a band's baseline

**Found by** the model that tested the fixes to the console and the gateway.

**How it showed.** One estimate of 2.9% stood for ten minutes in which 150 gave 5.8%. The fix of CN14 doubled an error that 0.5.0 had.

**Cause.** Every peak of the period's frequencies became a reading, and a band shows its least damped.

**Fix.** A peak of one or two estimates is left out of a period in which another has 30. A mode that really is less damped rings for longer than the others, and so has many.

**Test.** `test_gw51_*` in `tests/gateway/history/test_baselines.py`.

**Cost.** A mode that is measured only twice in such a period is missing from that period's baseline.
