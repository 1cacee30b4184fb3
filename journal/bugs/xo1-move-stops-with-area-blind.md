# XO1: the loop stops half-way through a move, with the area blind

**Found by** the model that tested the fixes to the operator's tools.

**How it shows.** An area whose PMU serves one client was moved by the manual's loop, with its old machine after the coordinators' machines. The wait then failed with "no usable samples reach area 3", and the loop broke. The old process kept the PMU with a revoked key, so the area stayed silent and nothing more was acknowledged. The advice, `--without`, is only for PMUs that are known to be out.

**Cause.** `_frames_lacked` in `cluster/readiness.py` does not excuse an area in `moved_in` while the machine that it leaves is in `--not-yet`. The manual does not say to take that machine second.

**Fix.** Until the loop's last step, the wait does not ask for the frames of an area that this version moved. It costs nothing.

**Test.** `test_xo1_*` in `tests/cluster/test_readiness.py`.
