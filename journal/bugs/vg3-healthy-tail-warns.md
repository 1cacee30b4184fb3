# VG3, VG5: a healthy ringdown's tail made its mode warn

**Found by** the model that tested the fixes of JE2 and OT3.

**How it showed.** On a healthy grid of ten areas, `/v1/modes` warned in 15 of 68 looks, and 0.7.0 in none. A tail's 4.9% (2.6 to 9.4) displaced the same ringdown's sharp figure. A tail's vague range did so too, even for a certified 2.6% (VG5).

**Cause.** Any newer figure under the alert limit counted as a warning against a narrower one.

**Fix.** A reading under 5 mHz, or one that is too rough or has too few witnesses, displaces a narrower one only if it is wholly lower, or wholly under 5%.

**What failed.** Going by the reason alone left warnings in 35 of 430 healthy looks (VX6). Passing over every certified figure above 3% hid a new, loud ringdown (VX4).

**Test.** `test_vg3_…` in `tests/gateway/test_modes.py`.

**Cost.** A fall that shows only as a vague range leaves the older figure, as in 0.7.0.

**A second design.** Healthy looks still warned, mostly because one window's `model_fails` stands for 10 to 16 s. These rules were replayed on the records of 40 healthy grids of the default scenario and 40 falls of `bench falls`, with ten areas and seeds from 300.

| A window's warning | Healthy looks that warn, of 2,640 | Looks that show a fallen mode as safe, of 530 |
|---|---|---|
| As before | 154 | 101 |
| **Ends for good at a safe figure** | 135 | 101 |
| Also ends at a range that starts at 0 or more and does not warn | 94 | 109 |
| Needs 7 mHz, or 10 mHz | 116, 82 | 104, 126 |
| Stands only if two windows gave it | 83 | 125 |
| Ends when the mode is not listed | 100 | 164 |
| Ends when the swing has died away as one of 5% would | 79 | 201 |

Only the first is as true, and it was kept. A warning that a safe figure had ended used to come back when a low tail took that figure's place. The rest come from the windows' own checks.
