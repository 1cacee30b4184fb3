# SX5: a package fills the temporary folder

**Found by** the model that tested heavy use.

**How it showed.** With a temporary folder of 16 MiB, `/v1/samples` stopped at 48% with 507. A package took all of it, and its connection broke.

**Cause.** `_pack` in `gateway/report/package.py` uses a plain `Scratch`, and checks the room only on the data folder's disk.

**Fix.** It is open. Bound it as `Downloads.spool` does, across the processes that pack.

**Test.** `test_sx5_*` in `tests/known/test_outputs_packages.py`.
