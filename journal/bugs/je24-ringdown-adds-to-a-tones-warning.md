# JE24: a ringdown is counted into the size of a tone's warning

**Fixed.** The network gives a warning the share of the swing's size that belongs to its kind, and an `oscillating` swing beside it has the whole. [The decision](../swing-odds.md#sizes) has the designs that failed. The test is `test_je24_` in `tests/estimator/detection/test_steady_tones.py`.

The rest of this file is from before that.

**Found by** a model that read the journal and the manual, and then tried it.

**How it shows.** A fault came soon after a tone of 12 mHz had started. On 2 of 6 grids, the tone's alarm then stated 24 or 25 mHz.

**Cause.** A warning stands while a disturbance hides its trend, but its size is read afresh, with the ringdown beside it.

**Tried, and undone,** because it lost true emergencies ([YD2](yd2-a-tone-hides-a-poor-ringdown.md)). It is open. In that trial: A `sustained` or `growing` warning keeps its last size while a disturbance hides its trend, and an `oscillating` swing beside it has the whole.
The warning takes the whole once the rest fails to die away. A ringdown can also cancel the tone, whose return then read as growth. That is now `sustained` until it passes the old size.

**Measured.** On 48 whole grids, which also guided the design, those with an alarm that stated 20 mHz or more fell from 37 to 3. On 80 new runs of one area, such warnings fell from 73 to 2, and false emergencies from 9 to none.

**Cost.** A tone that truly leaps to a large size must first show that it is no ringdown. In 120 new runs its emergency always came, after a median of 16 to 18 s for 12 to 13 s, and at worst 18 s later. On other seeds the worst was 22 s.

**Test.** `test_je24_` in `tests/estimator/detection/test_steady_tones.py`.
