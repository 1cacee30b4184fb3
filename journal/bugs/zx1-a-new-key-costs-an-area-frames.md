# ZX1: a new key can cost an area some frames, and a window

**Fixed in part.** Now [each stream is acknowledged by itself](../stream-ranges.md), and recovered frames are acknowledged like any others (`test_recovered_frames_*` in `tests/archive/test_stream_ranges.py`). The missed window has not been traced.

The rest of this file is as of release 0.8.0.

**Found by** the model that tried to fix [JS13](js13-areas-share-the-ledgers-keys.md), and reproduced by the model that tested that attempt.

**How it showed.** Six areas shared a concentrator, on three machines on loopback. After `init --rekey area-0` and its bundles, 0.3 to 0.8 s of area 0's samples were never acknowledged. That followed 11 of 48 new keys, on busy cores. The area was also `silent` in 5 windows across 42 of those changes. No node restarted, and a replay had every sample. The manual says that a change of certificates loses no sample or window.

**Cause.** The splitter closes the link that has the revoked key, and the area dials again after about 0.1 s. Frames that `Splitter._pass_on` takes meanwhile are sent later as `left`, like those of an area that was away. `Shipper.recover` stores such frames, but never acknowledges them. Why the area was silent was not traced.

**Fix.** It is open, and none has been tried. The area could dial with its new key before the old link is closed.

**Test.** `test_zx1_*` in `tests/known/test_keys_in_use.py` is expected to fail.
