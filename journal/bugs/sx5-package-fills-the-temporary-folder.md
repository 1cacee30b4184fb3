# SX5: a package fills the temporary folder

**Found by** the model that tested heavy use.

**How it showed.** With a temporary folder of 16 MiB, `/v1/samples` stopped at 48% with 507. A package took all of it, and its connection broke.

**Cause.** `_pack` in `gateway/report/package.py` uses a plain `Scratch`, and checks the room only on the data folder's disk.

**Fix.** A package no longer uses the temporary folder. Its scratch files lie beside its other files, under the same check of the room. A bound in each process would not have held across them. The cost is that room on the data disk. An area that does not fit after others have been sent still breaks the download, so that a part never looks whole.

**Test.** `test_sx5_*` in `tests/gateway/api/test_package_room.py`.
