# NS2: one store's absence of 75 s left all four stores full for hours

**Found by** a model that tested the stores on a pretend clock.

**How it showed.** Each disk was a fifth larger than the need that `status` gave. Three stores copied the absent one's samples until they were full, and none freed them after it returned.

**Cause.** Repair took room until none was left. Freeing a slot needs room for its rewrite, and the areas' backlogs took whatever expiry freed. The need left the takeover out.

**Fix.** [New samples come first, a full store keeps room for one rewrite, and the need includes the takeover](../room-on-a-store.md). That also lets a full store give up its copies after a store is added, which was half of NJ33.

**Test.** `test_ns2_*` in `tests/archive/store/test_duties.py`.

**Cost.** On a disk that is too small, some of an absent store's samples stay on two machines, and `status` says so.
