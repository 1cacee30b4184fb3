# ZX1: a new key can cost an area some frames, and a window

**Fixed for the frames, and open for the window.** Frames that came while the same process dialled its splitter again now follow on as ordinary ones (`test_an_area_that_dials_its_splitter_again_*` in `tests/nodes/test_splitter.py`).

The coordinators close the links of the revoked key too. By reading the code, a report that is made in the 0.1 to 0.2 s before the area has dialled again is not sent. That is 5 to 10% of a window, which fits the 5 silent windows in 42 changes. No live run has confirmed it. Sending the report late would help only if the solve waited for an area with no link, and a dead area would then delay every window. `tests/known/test_keys_in_use.py` shows the dropped report.

The rest of this file is as of release 0.8.0.

**Found by** the model that tried to fix [JS13](js13-areas-share-the-ledgers-keys.md), and reproduced by the model that tested that attempt.

**How it showed.** Six areas shared a concentrator, on three machines on loopback. After `init --rekey area-0` and its bundles, 0.3 to 0.8 s of area 0's samples were never acknowledged. That followed 11 of 48 new keys, on busy cores. The area was also `silent` in 5 windows across 42 of those changes. No node restarted, and a replay had every sample. The manual says that a change of certificates loses no sample or window.

**Cause.** The splitter closes the link that has the revoked key, and the area dials again after about 0.1 s. Frames that `Splitter._pass_on` takes meanwhile are sent later as `left`, like those of an area that was away. `Shipper.recover` stores such frames, but never acknowledges them. Why the area was silent was not traced.

**Fix.** It is open, and none has been tried. The area could dial with its new key before the old link is closed.

**Test.** `test_zx1_*` in `tests/known/test_keys_in_use.py` is expected to fail.
