# AD58: on one server, acknowledged samples do not survive its disk

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Samples are acknowledged with all their copies in one folder. When that is lost, a replay gives nothing.

**Cause.** `up` keeps every store on one disk, and treats each as a machine of its own.

**Open.** No fix has been tried. None is possible without a second disk.

**Test.** `test_ad58_*` in `tests/known/test_admitted_storage.py`, which is expected to fail.
