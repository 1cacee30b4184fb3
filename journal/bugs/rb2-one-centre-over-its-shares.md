# RB2: a centre whose stores are over an area's share stops its acknowledgements

**Found by** the model that checked clients' requests against the promises.

**How it showed.** Each area had `pmus`, and the backup centre's disks were too small. One store refused two areas as `full`, and the other as `over_share`. Their samples waited for over 40 s, until the case ended, although the main centre had room. With no `pmus`, the same disks filled, and the main centre went on alone.

**Cause.** `Store.cannot_write` is true only with no room at all, or after a failed write. A store that refuses an area for its share still passes for one that writes, so the other centre does not go on alone until the rest of that disk has filled too. The fix of JS8 left this case out.

**Fix.** It is open. One fix was built and undone: a store that had refused more than f areas counted as one that takes no samples. The other centre then went on alone for all areas, so its loss stopped them all ([XT2](xt2-centre-over-one-share-cannot-take-over.md)). A fix needs a mark for each area.

**Tried.** An area acknowledged on two machines of one centre once all the other's stores had refused it for its share, which is what such a mark would allow. Each row is one run on real stores and etcd, with three batches.

| | While the backup centre refuses | After it has room, and the main centre is lost |
|---|---|---|
| As it is | Not acknowledged, but on two machines and in the spool. A replay gives every frame. | The spool sends them again, and a replay gives every frame. |
| Tried | Acknowledged. A replay gives every frame. | All three are missing. |

So the trial stored nothing more, and lost acknowledged samples with one centre. It was not kept. A mark would only name that loss.

**Tried later.** Five areas had equal `pmus`, on real stores and etcd, and each backup store had room for 21 batches. One area sent up to 50 batches, until one had waited for 12 s. Another then sent 3, which is within its share. Each row is one run.

| | Acknowledged | Of those, in the backup centre |
|---|---|---|
| As it is | 6 and 3 | 6 and 3 |
| A store that refuses every area counts as one that cannot write. | 6 and 3 | 6 and 3 |
| A store lends its free room to an area that is over its share. | 50 and 3 | 30 and 0 |

The first trial changes nothing, since such shares add up to the whole disk: a store refuses every area only when it is full. The second takes the other area's room, so that 23 acknowledged batches were in one centre only. Neither was kept.

**Why each fix has such a price.** With `pmus` for every area, all the backup centre's free room is promised to other areas. A batch over the share either takes that room, or is acknowledged without that centre and is lost with the other, or waits. It waits.

**Test.** `test_rb2_*` in `tests/archive/test_centres.py` is expected to fail.
