# CL18: frames that wait for a configuration can be dropped (mended in part)

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A `udp-listen` concentrator of 40 stations raised a change bit. Only 554 of its 1,500 frames were in a span that another stream of the area had got acknowledged.

**Cause.** The decoder held 2 MiB, which was 23 s of that stream, and dropped the oldest frames.

**Fix.** It now holds 16 MiB, which is a minute of 9 kB frames at 30 a second. **Still open:** frames beyond that, frames that are held when a connection breaks, and frames that could have either of two layouts are not stored, and a replay does not say so. `status` reports the first and the last kind. A whole fix needs a stored form for frames without a configuration, and a way for the splitter to pass on frames that it cannot divide. It was not tried.

**Test.** The last test of `tests/phasor/test_layout_changes.py`. `tests/known/test_held_frames.py` shows what is open.

**Cost.** Up to 14 MiB more memory for a stream that waits.
