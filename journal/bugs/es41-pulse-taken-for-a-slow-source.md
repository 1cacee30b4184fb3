# ES41: a sensor with a regular pulse was taken for a slow source

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** Sensors at full rate had a pulse of 30 mHz once a second. On 6 seeds, 17 right modes were published where there had been 194, and an emergency was lost. It came with the fix of ES24.

**Cause.** `pace._by_beat` took any corners that keep time for those of a slow source.

**Fix.** A slow source has all of its signal in its corners, so they differ in size. A pulse or a square wave adds the same corner each time. `pace._is_pulsed` spares a sensor whose corners differ no more than the rows between them bend, or by under 3%.
The tester's three kinds of recording now give 205 to 208 right modes each, and the one without pulses gives 214.

**Tried.** The median change of size still lost smooth sensors just after a fault, so the lower quartile is used. That took rounded lines for pulses, whose corners are a few steps each, hence `PULSE_STEPS`.

**Test.** `test_nor_is_one_with_a_regular_pulse` in `tests/signals/test_pace.py`.

**Cost.** On 14 kinds of slow source, with 90 sensors each, as many were found as before. Of 990 pulsed sensors of 11 kinds, 4 were still taken for slow, all in windows with a ringdown, where 471 were before. The rule was tuned on these.
