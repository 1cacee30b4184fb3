# RB2: a centre whose stores are over an area's share stops its acknowledgements

**Found by** the model that checked clients' requests against the promises.

**How it showed.** Each area had `pmus`, and the backup centre's disks were too small. One store refused two areas as `full`, and the other as `over_share`. Their samples waited for over 40 s, until the case ended, although the main centre had room. With no `pmus`, the same disks filled, and the main centre went on alone.

**Cause.** `Store.cannot_write` is true only with no room at all, or after a failed write. A store that refuses an area for its share still passes for one that writes, so the other centre does not go on alone until the rest of that disk has filled too. The fix of JS8 left this case out.

**Fix.** It is open. One fix was built and undone: a store that had refused more than f areas counted as one that takes no samples. The other centre then went on alone for all areas, so its loss stopped them all ([XT2](xt2-centre-over-one-share-cannot-take-over.md)). A fix needs a mark for each area.

**Test.** `test_rb2_*` in `tests/archive/test_centres.py` is expected to fail.
