# TA7: a replay of all areas is refused

**Found by** the model that tested the operator's tools.

**How it showed.** One of two centres with no witness was down. `replay --area all` wrote nothing and exited with 1, while the same areas replayed whole by their numbers.

**Cause.** `_all_areas` in `cli/replay.py` ends the command when `Archive.areas` cannot rule out that the absent stores have other areas.

**Fix.** It replays every area that its configuration or an answering store knows. It then says that the other stores may have more, and exits with 1. The case that found it gets the same frames as by the areas' numbers, but still fails on that status. Status 0 would say that no area was left out, which cannot be known.

**Test.** `test_ta7_*` in `tests/archive/test_centres.py`.
