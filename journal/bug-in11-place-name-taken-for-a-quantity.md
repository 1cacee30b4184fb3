# IN11: a place name is taken for a quantity

**Found by** the model that tried files as a user would make them.

**How it shows.** A station such as `Richmond VA` or `Flag Creek` is taken for another quantity, and lost.

**Cause.** A word at the end of a label beats `Freq` at its start, and a flag is never doubted.

**Open.** No fix has been tried.

**Test.** `test_in11_*` in `tests/known/test_recordings.py`, which is expected to fail.
