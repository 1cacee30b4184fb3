# CL18: frames that wait for a configuration can be dropped

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A `udp-listen` concentrator of 40 stations raised a change bit. Only 554 of its 1,500 frames were in a span that another stream of the area had got acknowledged.

**Cause.** The decoder held 2 MiB, which was 23 s of that stream, and dropped the oldest frames.

**Fix.** It now holds 16 MiB, which is a minute of 9 kB frames at 30 a second. A frame that has waited from one reading to the next is also stored as a quarantined frame with no configuration (`phasor/unread.py`). It is so kept if the decoder drops it, the connection breaks, or the area dies. `replay` names its stream, and `--quarantined` gives it.

**Behind a splitter.** Without their configuration it cannot divide such frames, and whole frames would give an area the other areas' stations. So would a division by the last layout, which is the one in doubt. It appends them to `unread.c37` in its own data folder, and keeps two files of 256 MiB. That is one copy, and nothing acknowledges it. A stream that belongs wholly to one area is passed on, and stored there.

**Test.** `tests/phasor/test_unread_frames.py`, whose first test has 250 stations for 40 s, the last test of `tests/phasor/test_layout_changes.py`, and `test_a_splitter_keeps_the_frames_that_get_no_configuration` in `tests/nodes/test_shared_streams.py`.

**Cost.** Up to 14 MiB more memory for a stream that waits. Frames whose configuration comes late are stored twice. Release 0.5.0 cannot export those copies with `--quarantined`. A splitter may use 512 MiB of disk.
