# VI4: a current's size is taken for power

**Found by** the model that tested the fixes to the inputs.

**How it showed.** At a station with two voltage levels and no map, 80 MW at 0.70 Hz on a tie near zero flow was alarmed as 17 MW at 1.40 Hz. A swing of 15 MW on a line of 150 Mvar was `quiet`, with a `least_mw` of 2.7. Release 0.7.0 missed both, but gave no `least_mw` for the second.

**Cause.** `with_least_power` takes the size of the current for active power, and the line then counts as watched.

**Fix.** It is open. In part it came with the fix of JS1, which stays because the old bug hid a real danger: such a line was not watched at all.

**Test.** `test_vi4_*` in `tests/known/test_inputs_powers.py` is expected to fail.
