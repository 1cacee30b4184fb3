# IN127: `analyze` refused a replay whose STAT was only 0 and 1

**Found by** a model that tested the fixes of the file readers.

**How it showed.** One PMU sent STAT 0x0001, and the CSV from `replay` was refused.

**Cause.** `replay` heads the STAT word `Status`, which the fix of IN98 takes for unclear.

**Fix.** `NAME:Status` is a STAT word beside `NAME:VoltageAng (deg)`, as `replay` writes them.

**Test.** `test_in127_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** Another program's marks of 0 and 1 under exactly those headings rule out nothing.
