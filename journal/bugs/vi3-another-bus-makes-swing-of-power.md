# VI3: another bus makes a swing of power

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A station had two voltage levels and no map. A swing of 2% on the lower bus raised an alert of 6 MW on a calm line of the higher.

**Cause.** `LineVoltages.lowest` enters the line's least power sample by sample.

**Fix.** It is open. One level for the whole span should do. It came with the fix of JS1, which stays because the old bug hid a real danger: such a line was not watched at all.

**Test.** `test_vi3_*` in `tests/known/test_inputs_powers.py` is expected to fail.
