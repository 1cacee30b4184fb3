# IN140: a bus in kV beside a generator in volts had no power

**Found by** the model that tested the second fixes of the inputs. IN120's fix caused it.

**How it showed.** With no units in the headings, a bus of 132.79 stood beside a generator of 7,967. A swing of 60 MW gave 21 `quiet` windows, with a warning that the power was left out.

**Cause.** The generator's volts were the station's highest number, so the bus's steady figure might have been what is induced on an open line.

**Fix.** That doubt holds only beside volts above a generator's level.

**Test.** `test_in140_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** A steady induced figure beside a generator's volts passes for kV, as it did before IN120's fix.
