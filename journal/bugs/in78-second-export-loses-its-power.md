# IN78: of two exports of one span, the second lost its power

**Found by** the third model that tested the clients and connectors.

**How it showed.** With the same frequencies in both files, a swing of 60 MW in the second gave no event. Release 0.5.0 has it too.

**Cause.** A sensor whose frequencies repeated another's was skipped whole. Where the files only overlapped, other lines made it another station.

**Fix.** The copy's terminals join the first one's. Two of one name are one line, unless their powers are over 0.6 MW apart for more than a second of the overlap.

**Test.** `test_in78_*` in `tests/phasor/readers/test_line_ends.py`.

**Cost.** The overlap is read once more. A filtered copy of a noisy line can count as a second line.
