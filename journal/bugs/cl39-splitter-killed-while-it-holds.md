# CL39: a splitter that was killed while it held frames had the next ones stored with a wrong scale

**Found by** the tester of the sample archive, a model. It was a hole in the fix of [CL53](cl53-restarted-splitter-vouches-for-a-change.md).

**How it showed.** A `udp-listen` station's bit rose, its splitter was killed, and its scale doubled before the next configuration frame. 18 s were stored and acknowledged with 200 kV as 400 kV.

**Cause.** The area compared two configurations only if frames of the older one waited for confirmation. Here the splitter had held them all, and the new splitter knew no earlier configuration.

**Fix.** The area remembers each `udp-listen` stream's last configuration, and makes the decoder's own check. The held frames are quarantined if a changed station's bit is up, and it was up before or its count has risen by two.
In the tester's live case, no frame now has a wrong scale.

**Test.** `test_cl39_*` in `tests/archive/test_second_changes.py`.

**Cost.** The held frames from after the change are quarantined too, as nothing shows where it was.
