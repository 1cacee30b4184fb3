# BK2: `status --wait` passes while areas are blind

**Found by** the models that tested changes, backup, restore and upgrade.

**How it showed.** The manual's loop carried a stream's mistyped port to every machine. Each step printed that no usable samples reached some areas, and exited with 0. At the end, every window was refused, and those areas' samples were lost.

**Cause.** `_unready` in `cluster/readiness.py` does not ask whether an area has samples. The count of blind areas is printed after the wait, and does not change the exit status.

**Fix.** The wait fails for an area that has no usable sensor, or that gets nothing from a third of its streams, which is the share that raises `stream_lost`. No program can tell a mistyped port from a concentrator that is out, so the operator excuses an area by name, with `--without`. The cost is that a loop now stops at such an area until they do.

**Test.** `test_bk2_*` in `tests/cluster/test_readiness.py`.
