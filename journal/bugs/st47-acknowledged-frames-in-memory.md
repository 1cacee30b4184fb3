# ST47: frames of an acknowledged range were only in the area's memory

**Found by** the tester of the streams and the sample archive, a model. It came with the fix of [CL6](cl6-second-change-is-missed.md).

**How it showed.** An area had a TCP PMU and a `udp-listen` PMU, and the second made one ordinary change. For a minute, the last 16 to 60 of its frames in the acknowledged range were on no store,
and 12 s more were stored only without a configuration. The loss of the area's disk made that final.

**Cause.** The ranges knew of one place where frames wait, and learnt of it only at each shipment. They did not know of frames with no configuration, which wait for about 2 s and then go in a batch that claims no time.
A new configuration took the newest of those out of that wait, and all that it released then waited for yet another configuration.

**Fix.** There are three parts.

- At the moment of each acknowledgement, `Ranges` asks the shipper for every frame that is not packed yet: new ones, unconfirmed ones, those with no configuration, and those that wait for a slower stream. It leaves out their times.
  A frame with no configuration counts with the whole second in its header. A batch with such frames is awaited until it is stored, and leaves a gap if it is dropped. Their stream is not taken for silent.
- No range can wait for a frame that comes after it was acknowledged, as after an outage of over 7 s or from a splitter. If such a frame must wait for confirmation, a quarantined copy is stored at once.
- A new configuration confirms the held frames from before its request, or all of them if it came unasked. No later one could say more about them.

The spool had the same hole across a restart ([ST60](st60-spool-acknowledged-over-held-frames.md)). An orderly stop now also stores the frames that have no configuration yet.

**Test.** The tests named `st47` in `tests/archive/test_held_frames.py` and `tests/archive/test_second_changes.py`.

**Cost.** While one stream has no configuration, its area's ranges wait until those frames are stored as quarantined, which is 2 to 4 s by the code. Frames that come late under a raised bit are stored twice. No format has changed.
