# ES20: values that are held after a gap give `quiet` for 26 s

**Found by** the model that tested the fixes of the estimates.

**How it shows.** Every sensor had a gap of 1.2 s, and then repeated its last value, as a concentrator may once it has lost its source. The records said `quiet`, with no unwatched sensor, for 26 s more, while a mode of 1 to 2% rang at 40 mHz or more. If this came in a ringdown, modes were published for as long as in 0.5.0. It showed on 6 seeds of 6 with `analyze`, and with `up --play`. Without the gap, no window over 4 s after the freeze was `quiet`. Streams that have an angle have another check, and were not tried. Release 0.5.0 has it too, and says `quiet` for as long as the freeze lasts.

**Cause.** `mending._drop_held` drops a run of repeats only if the second before it has over two known values. After a gap it has none. A smooth sensor in steps of 1 mHz, as in C37.118's integer format, mostly escapes too, with no gap: 37 such windows said `quiet` on 4 seeds.

**Fix.** `_drop_held` now looks at the last 30 samples that were given, across any gap. `pace.has_stalled` judges an area's sensors together. If their steps are under 2 mHz, and all have stood still for 3 s
and for twice as long as they ever did before, the area does not say `quiet`. On two seeds each of the tester's recordings, after a gap and in steps of 1 mHz, no window over 4 s after the freeze was `quiet`.
A calm grid in steps of 1 mHz was `quiet` in all 102 windows.

**Tried.** Looking back across the samples that had just been dropped as held, too, dropped every plateau of a square wave, and three windows then said `quiet` during it.

**Test.** `tests/signals/test_pace.py`.

**Cost.** None was seen. Sensors that rest for seconds on end anyway are found later, after twice their longest rest.
