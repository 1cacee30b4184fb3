# XO2: `status --wait` passes although the moved area runs nowhere new

**Found by** the model that tested the fixes to the operator's tools.

**How it shows.** The service of the machine that got an area had not been started. The wait for that machine said that the cluster was healthy. The next step stopped the area on its old machine, and its samples were lost from then on. By the code, a machine with only moved areas that refuses its bundle does the same.

**Cause.** `_outdated` in `cluster/readiness.py` excuses the old process's version, by `is_before_its_move`, and nothing else hears the new machine.

**Fix.** The old process's version is excused only while a coordinator is turning its successor away, which shows that the new machine runs its bundle. It costs nothing.

**Test.** `test_ta4_xo2_*` in `tests/cluster/test_readiness.py`.
