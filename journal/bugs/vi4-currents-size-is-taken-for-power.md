# VI4: a current's size is taken for power

**Found by** the model that tested the fixes to the inputs.

**How it showed.** At a station with two voltage levels and no map, 80 MW at 0.70 Hz on a tie near zero flow was alarmed as 17 MW at 1.40 Hz. A swing of 15 MW on a line of 150 Mvar was `quiet`, with a `least_mw` of 2.7. Release 0.7.0 missed both, but gave no `least_mw` for the second.

**Cause.** `with_least_power` takes the size of the current for active power, and the line then counts as watched.

**Fix.** The line now has signed MW and Mvar, by [VI3's fix](vi3-another-bus-makes-swing-of-power.md). Its swing keeps its frequency at any flow.

**Test.** `test_vi3_vi4_` in `tests/phasor/test_open_lines.py`. The two tests there that JS1's fix had changed to expect apparent power now expect the true MW, times the ratio of the levels.

**Cost.** Until a map names the voltage, the size is still a lower limit, and the station still counts as unwatched.
