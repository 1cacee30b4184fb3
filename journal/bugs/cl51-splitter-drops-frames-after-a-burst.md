# CL51: a splitter dropped the frames that followed a large burst

**Found by** a model that tested earlier fixes, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** A splitter passed on 16 MiB of frames that had waited for a configuration. The next frames never reached the area.

**Cause.** Its link to an area dropped messages while over 8 MiB were unsent. A stream's problems in such a message counted as told.

**Fix.** The limit is 48 MiB, which is more than a splitter can release at once for a stream. Problems that were not sent are sent again.

**Test.** `test_cl51_*` in `tests/nodes/test_splitter.py`.

**Cost.** An area that does not read can hold 40 MiB more of its splitter's memory, until its link is closed. Beyond that, frames are still dropped, and the ranges show the gap.

A paused area does not fill that queue, since its link is closed after 3 s in which it takes nothing. In a live trial, an area with two shared streams of 0.3 MB/s together was paused for 190 s. Both lost the same 179 s, and none of that time was acknowledged.
