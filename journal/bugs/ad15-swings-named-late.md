# AD15: some dangerous swings are named late, too small or not at all

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Of 4,075 dangerous windows, 1 said `quiet`, 19 did not name the swing, and 92 gave no warning. A swing of 20 mHz at 0.62 Hz was named 20 s after its start if another sensor had 60 mHz at 0.50 Hz. Just after a gap of 2 s, a swing of 30 mHz read as little as 19 (AD16).

**Cause of the late swing.** A filter of three cycles cannot part the two frequencies, so the second sensor was not searched until a fine spectrum showed it. And a search passed over
every peak near a swing that was already found, even in a signal that had none of that swing.

**Fix.** The swings that were found are fitted to each other signal that stands out. If they leave over half of its amplitude, the clearest such signal is searched with no peak passed over.

**Measured,** on 40 seeds that were not tuned on. One sensor swings at 0.3 to 2.5 Hz. Another then starts at 0.2 to 0.7 of that size, with a ratio of 1.2 to 1.35 between the frequencies.
In half of the runs, it also has 5 or 30% of the first swing.

| | Named in 2 cycles + 2 s | In 2 cycles + 6 s | Median, beyond 2 cycles | Windows without it once named | Windows with a swing at neither frequency |
|---|---|---|---|---|---|
| Before | 0 | 4 | 11.3 s | 1 | 0 |
| After | 19 | 33 | 2.2 s | 23 | 1 |

**Cost.** A young swing can drop out again for some windows, as the table shows. A look at 21 swinging sensors takes 3 ms, as before. These gave the same results before and after:
`bench detection --seed 47000 --trials 2 --hours 4 --streams 60`, 1.3 hours of the Cup's mains recordings, the ISO New England alarm, and the events and alarms of cases 2, 7 and 10 of the IEEE-NASPI contest.
So did eight traps on seed 4711: 9 silent and 39 masked windows of 848 dangerous ones, and 5 needless warnings. On 8 core grids of 40 areas, one more range was given.

**Fix for closer swings.** A signal is now searched if the known swings leave a fifth of its amplitude, where it was half. On 30 seeds with a ratio of 1.1 to 1.2, which were used in the work:

| Share that must be left | Named in 2 cycles + 2 s | In 2 cycles + 6 s | Median, beyond 2 cycles | Windows with a swing at neither frequency |
|---|---|---|---|---|
| 0.5 | 2 | 6 | 11.9 s | 1 |
| 0.35 | 7 | 18 | 5.0 s | 1 |
| 0.2 | 12 | 22 | 2.6 s | 1 |

On 9 healthy grids with faults and trips, it added one reported swing to 1,303, and no warning.

**The `quiet` window** of the trap `ultra_slow` with seed 4711 is the recording's first. Its 20 s hold 1.15 cycles of a swing at 0.058 Hz. All 100 areas are stirred 2 s later, and 99 name the swing at 30 s.
One cycle cannot be told from a grid's wander, and to withhold `quiet` until two cycles of 0.02 Hz have passed would blank 100 s of every start.

**Open.** A swing needs two cycles, and one near the noise needs more. One within a tenth of a larger one is still late. The other counts of dangerous windows above were not traced.

**Test.** `test_a_swing_is_named_soon_*` and `test_and_within_an_eighth_*` in `tests/estimator/detection/test_detection.py`. `test_ad15_*` in `tests/estimator/detection/test_bands.py` shows the first window, and is expected to fail.

## In 0.7.0

**Fixed.** Each record [says which swings its `quiet` covers](../fast-and-voltage-swings.md), so a start no longer vouches for slow ones. A late swing beside a larger one is never `quiet`, and is a limit in `docs/detection.md`. The test is in `tests/estimator/detection/test_bands.py`.
