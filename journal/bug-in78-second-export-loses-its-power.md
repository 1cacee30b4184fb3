# IN78: of two exports of one span, the second lost its power

**Found by** the third model that tested the clients and connectors.

**How it showed.** With the same frequencies in both files, a swing of 60 MW in the second gave no event. Release 0.5.0 has it too.

**Cause.** A sensor whose frequencies repeated another's was skipped whole. Where the files only overlapped, other lines made it another station.

**Fix.** The copy's terminals join the first one's. Where files overlap, two terminals are one if their powers agree within 0.6 MW in the first, middle and last 10 s, whatever their names.

**Test.** `test_in78_*` in `tests/phasor/test_line_ends.py`.

**Cost.** Those pieces are read once more. A filtered copy of a noisy line can count as a second line. Two lines of one name that agree in those three pieces count as one.
