# IN70: power used the wrong phasor for phases L1 to L3, and for voltages between phases

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** `UL1` to `IL3` gave 18 terminals for 6, and an emergency of 52 MW for a true 0. `VAB` gave 90 MW for 60.

**Cause.** Each current with an unknown name was a line of its own, and got the station's first voltage. `VAB` was taken as phase to neutral.

**Fix.** Three currents whose names differ in one letter are one line if their angles are 120° apart. Names alone were not used, since `IL1` and `IL2` may be two lines. A current prefers the voltage of its own name, and `IR` is a phase if it has an angle. A voltage between phases is not used with a current.

**Test.** `test_in70_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** A station with only voltages between phases has no power, and a warning says so. Converting them needs the order of the phases, which one voltage does not show. A lone current whose name matches none of several voltages still gets the first.
