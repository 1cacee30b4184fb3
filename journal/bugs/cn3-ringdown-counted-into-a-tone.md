# CN3: a ringdown is counted into a tone's size

**Found by** the model that tried the console as an operator would.

**How it showed.** In `forced`, the alarm of a steady tone says "at least 103.0 mHz" just after a short circuit, and the log keeps that. The tone has 25 mHz in the second loudest area, and 60 in the loudest.

**Cause.** In a ringdown's first seconds, the notice at the tone's frequency takes in the modes beside it.

**Fix.** A forced swing's alarm gives the window of the middle size among the last five. The alarm still stands for the areas' claims in the window of the fault, up to four times what that window confirms. [AL25](al25-forced-alarm-hides-a-larger-swing.md) limits that.

**Tried or considered.** The middle of three windows still gave 55 mHz for a tone of 34, as a fault stays in two or three.

**Test.** `test_a_fault_does_not_double_*` in `tests/events/test_scenarios.py`, and `test_a_tones_size_*` in `tests/alarms/test_one_swing.py`.

**Cost.** A real step in a tone's size is shown 4 s later. Its level is not delayed. The record's notice still has the larger size, and so does the alarm of a tone that is not yet certified.
