# RB2: a centre whose stores are over an area's share stops its acknowledgements

**Found by** the model that checked clients' requests against the promises.

**How it showed.** Each area had `pmus`, and the backup centre's disks were too small. One store refused two areas as `full`, and the other as `over_share`. Their samples waited for over 40 s, until the case ended, although the main centre had room. With no `pmus`, the same disks filled, and the main centre went on alone.

**Cause.** `Store.cannot_write` is true only with no room at all, or after a failed write. A store that refuses an area for its share still passes for one that writes, so the other centre does not go on alone until the rest of that disk has filled too. The fix of JS8 left this case out.

**Fix.** A store tells the others once it has refused more than f areas for their shares within 15 s, so liars are not enough. The other centre then counts it as one that takes no samples, unless its own stores refuse as many.

**Test.** `test_rb2_*` in `tests/archive/test_centres.py` and `test_unable_stores.py`.

**Cost.** `Polled` has a new field. Up to f areas that are over their shares still wait, as they do with one centre, since a store cannot tell them from liars.
