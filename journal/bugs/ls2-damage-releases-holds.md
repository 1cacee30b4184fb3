# LS2: one damaged file made every store delete another event's samples

**Found by** the model that tested the stores.

**How it showed.** One store mended a zeroed log, counted its bytes twice, and released the older of two events on all stores.

**Cause.** Dropping a damaged batch did not lower the slot's count of bytes. And one store's count was enough for a release, which binds all of them for good.

**Fix.** The count goes down with the row. Stores also tell one another what they count for each half, under which list of holds. A release goes by the lower of a store's own count and the highest that another gives.
So a count that 0.7.0 left too high, or that a flipped bit has changed, releases nothing.

**Test.** `test_ls2_*` in `tests/archive/store/test_held_room.py`.

**Cost.** A store stays over `held_bytes` until another store of this release has counted the same samples. Each release takes a second or two longer.
