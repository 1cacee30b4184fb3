# The estimator after the second fixes

This follows [the first table](estimates-after-the-fixes.md), and has the cost of the fixes of ES1, ES3 to ES5, ES7, ES20 to ES25, CO14, IN21 and PC13.
Each cell is the estimator now, then after the first fixes (73a162e), then 0.5.0. Each ran once on the same inputs.

| | 55 core grids | The traps' three controls | 23 field cases |
|---|---|---|---|
| Modes published | 7,844; 8,170; 8,612 | 739; 721; 785 | 80; 81; 92 |
| Wrong | 12; 12; 15 | 0; 0; 0 | **7**; 6; 4 |
| Breaches of P4 | 0; 0; 0 | no attack | no attack |
| Answered, under attack | 93.4%; 92.1%; 95.6% | no attack | no attack |
| Answered, no attack | 92.5%; 91.7%; 95.7% | 90.3%; 87.4%; 95.4% of 609 | **11**; 12; 11 of 15 |
| Ranges that hold the truth | 98.5%; 98.6%; 98.1% | not counted | not counted |
| Windows that doubt a well damped mode | **9.9%**; 7.1%; 6.9% | not counted | not counted |
| Needless warnings | **37**; 29; 29 of 1,100 windows | 16; 16; 19 | 0; 0; 0 |

## Method

- **Core grids:** `bench accuracy core --areas 40 --grids 55 --seed 9360000`. Nothing was tuned on this seed.
- **Traps:** seed 9362. A first run, on seed 9361, answered 571 of 648, for 565 and 608. It showed that two new rules withheld faint ringdowns. They were narrowed on that seed, so it is not reported.
  That run also had `rough_forcing` and `damping_step`, with 1 wrong mode, for 1 and 2. None was too safe, and none of the 218 dangerous windows was `quiet`.
- **Field cases** have no seed, and were looked at during the fixes. The earlier figures are from the first table.

## What it shows

**Some answers are back, but not all.** Beside 0.5.0, the core grids lose 2.2 points under attack and 3.2 without, and the controls 5.1. About 3 points of the last are the price of telling a fall, which no method has for nothing:
see [ES1](bugs/es1-old-damping-after-a-fall.md). Fewer modes are published on the core grids, as rough ones beside a louder swing are now withheld. That removed none of this seed's wrong modes.

**More windows doubt a healthy mode,** since a mode that is withheld for a fall is now marked (ES4). That made it 8.8%. The rest came with the changes that were merged later, and so did the eight further warnings.
Those are all splits, on one grid with bad links and drifting clocks, and were not traced.

**The field cases gained nothing.** A wrong reading in `nordic44_trip_3115` is back, and one mode is no longer found as a range. On four of them, 31 of 44 ranges hold a mode, for 65 of 111 in 0.5.0.

**The two further mains alarms are of real swings, and stay.** The Cup's test set raises 7 alarms, for 5 in 0.5.0. Both are in `Test_32.wav`. A plain spectrum of 20 s shows a tone of 18 mHz at 4.28 Hz around 498 s, which is 45 times its floor,
and a swing of 58 to 77 mHz near 0.15 Hz around 332 s. Without the fix of ES15, the first alarm goes. The second stays without the fix of ES10 or of ES15, and was not traced.
The ISO New England emergency rises at 76 s, as in 0.5.0.

**An area takes about a quarter longer** for a window of 48 sensors: 8.9 ms for 6.7, and 10.5 for 8.9 in steps of 1 mHz. That was one run on a busy machine.

**Not measured:** 400 areas, the hard families, the other traps, `bench ambient`, `bench detection` and a live cluster's delay.
