# OP25: status --wait passes while areas are still silent

**Found by** the model that tested the operator's tools.

**How it shows.** After a reboot, `status --wait` passes while that machine's areas are still silent. In a loop of three reboots, 5 of 35 windows were refused as `too_few_areas`.

**Cause.** It counts the areas' links, and not the areas that vote.

**Open.** No fix has been tried.

**Test.** `test_op25_*` in `tests/known/test_machines.py`, which is expected to fail.
