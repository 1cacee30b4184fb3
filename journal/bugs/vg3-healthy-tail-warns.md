# VG3, VG5: a healthy ringdown's tail made its mode warn

**Found by** the model that tested the fixes of JE2 and OT3.

**How it showed.** On a healthy grid of ten areas, `/v1/modes` warned in 15 of 68 looks, and 0.7.0 in none. A tail's 4.9% (2.6 to 9.4) displaced the same ringdown's sharp figure. A tail's vague range did so too, even for a certified 2.6% (VG5).

**Cause.** Any newer figure under the alert limit counted as a warning against a narrower one.

**Fix.** A reading under 5 mHz, or one that is too rough or has too few witnesses, displaces a narrower one only if it is wholly lower, or wholly under 5%.

**What failed.** Going by the reason alone left warnings in 35 of 430 healthy looks (VX6). Passing over every certified figure above 3% hid a new, loud ringdown (VX4).

**Test.** `test_vg3_…` in `tests/gateway/test_modes.py`.

**Cost.** A fall that shows only as a vague range leaves the older figure, as in 0.7.0.
