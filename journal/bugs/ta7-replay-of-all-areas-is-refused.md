# TA7: a replay of all areas is refused

**Found by** the model that tested the operator's tools.

**How it showed.** One of two centres with no witness was down. `replay --area all` wrote nothing and exited with 1, while the same areas replayed whole by their numbers.

**Cause.** `_all_areas` in `cli/replay.py` ends the command when `Archive.areas` cannot rule out that the absent stores have other areas.

**Fix.** It is open. It should replay the areas that it knows, and then state the doubt.

**Test.** `test_ta7_*` in `tests/known/test_samples_replay.py` is expected to fail.
