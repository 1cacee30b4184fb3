# ZF1: a package answers 500 if the disk has no room for its folder

**Found by** the promise rig's rule `server-error`, in [the check of 0.8.0](../check-of-0.8.0.md). It is what remained of [FC4](fc4-package-on-a-full-disk.md).

**How it showed.** While a gateway's ext4 disk had no free block, an event's package got 500 with no reason in 3 tries of 3, and the log got a traceback. With room, the same request got 200. Nothing was lost. Release 0.7.0 answers 500 too.

**Cause.** `_write` in `gateway/report/package.py` made its folder outside `_refused_in_words`, which covered only the packing of each area.

**Fix.** A folder that cannot be made is refused in words too. On a live cluster, all 3 tries then got 422 with "No space left on device", and 200 once there was room.

**Test.** `test_zf1_*` in `tests/archive/test_package_forms.py`.
