# JS39: an area that was paused never searches its older frames

**Found by** a model that read the journal and the manual, and then tried it.

**How it showed.** An area was stopped for 110 s. Its frames were then stored and acknowledged, but their swing of 80 mHz got no notice or alarm.

**Cause.** Skipped windows were read from the area's buffer, in which the newest frames had already overwritten the older ones.

**Fix.** After a pause of over 50 s, `nodes/area_pause.py` keeps the frames that waited. It plays them in order through a buffer and a monitor of its own, which starts from the area's ambient levels. Their swings take the usual route of late swings. It looks at six windows after each current one, and only while the area keeps up.

**Test.** `test_js39_` in `tests/protocol/test_skipped_windows.py`.

**Rejected.** A longer buffer would cost every area that memory all the time. Reading the frames back from the stores fails while they are cut off.

**Cost.** The frames of the pause stay in memory until they are searched, up to 1 GiB. The search starts at the pause, so a swing that was under way then is missing from the windows of its next two cycles.
