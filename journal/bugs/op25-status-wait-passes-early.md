# OP25: `status --wait` passed while areas were still silent

**Found by** the model that tested the operator's tools.

**How it showed.** After a reboot, `status --wait` passed while that machine's areas had too few samples to vote. In a loop of three reboots, 5 of 35 windows were refused as `too_few_areas`.

**Cause.** It counted the areas' links, and not the areas that vote.

**Fix.** The leader marks an area as starting from when it links up until its first report, and `status --wait` waits for those. An area whose PMUs are dead stops counting after ten windows, so it cannot block the loop. The drills still inflict their next fault without that wait, as before.

**Test.** `test_op25_*` in `tests/cluster/test_changes.py`.

**Cost.** Each turn of the manual's loop takes about 10 s longer. The status of an area has one more field.
