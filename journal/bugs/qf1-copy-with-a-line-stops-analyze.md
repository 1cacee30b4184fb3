# QF1: a copy with a line stops `analyze`

**Found by** a model that compared studies with single runs. b56f6088 has it too.

**How it showed.** A table had `Beech` and `Beech copy` with the same frequency, and a line's MW under the copy. `analyze` ended with an `IndexError` once it found a swing.

**Cause.** The copy is no sensor, and its lines go to the original. The readings at the source's own rate left the copy out, but their places still listed its lines.

**Fix.** The places list only the lines of the sensors that are read. The copy's lines are still watched at the common rate, as those of a copy in another file are.

**Test.** `test_qf1_*` in `tests/study/test_same_as_one_run.py`.
