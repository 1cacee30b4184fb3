# IN126: what the fixes of IN101, IN104 and IN105 left

**Found by** a model that tested the fixes of the file readers.

**How it showed.** `I2` at 230 kV was read with `V1` at 500 kV, so 60 MW read as 130 MW. `Ash:VA` to `Ash:VC` made three areas. Times from `22:14:00:0` to `22:14:00:9` were refused.

**Cause.** `V2` could only stand in for a dead `V1`. The phase stayed in the station's name. Tenths passed for frame numbers.

**Fix.** When `I2` is a line, it is read with `V2`. The phase is no part of the bus's name. A last field that always has one digit is tenths.

**Test.** `test_in126_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** None is known.
