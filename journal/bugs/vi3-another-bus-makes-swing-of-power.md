# VI3: another bus makes a swing of power

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A station had two voltage levels and no map. A swing of 2% on the lower bus raised an alert of 6 MW on a calm line of the higher.

**Cause.** `LineVoltages.lowest` enters the line's least power sample by sample.

**Fix.** The line's power is worked out with each voltage that it may have. Each span takes the steadiest, scaled to the lowest level. The true voltage is among them, so a calm line stays calm. The bug came with the fix of JS1.

**Rejected.** One level for the whole span would end this bug, but not [VI4](vi4-currents-size-is-taken-for-power.md). One fixed voltage's angle would bring in that bus's swings of angle.

**Test.** `test_vi3_vi4_` in `tests/phasor/test_open_lines.py`.

**Cost.** Such a line keeps three numbers a sample for each possible voltage, where it kept one in all.
