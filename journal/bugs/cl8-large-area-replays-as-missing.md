# CL8: a large area's acknowledged samples replayed as missing

**Found by** the model that tested the clients, and as SS8 by the model that ran the stress test.

**How it showed.** A minute with over 96 MiB of frames was refused as missing. A concentrator whose timestamp stood still did the same to its area's other streams.

**Cause.** The reader stopped at its limit of memory without a word.

**Fix.** It fetches a minute's batches in order of time, and hands them on in parts of that size. Frames that a later part could precede wait for it. Halving the span was considered, but it fetches batches again, and cannot divide one instant.

**Test.** The first two tests of `tests/archive/test_whole_replays.py`.

**Cost.** A reader may hold another 96 MiB of waiting frames. Beyond that, frames can come out of order. A minute of over 8 GiB is given up, and the error says so. `audit` leaves out an area with over 512 MiB for one window.
