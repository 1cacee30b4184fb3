# ST46: a large concentrator's change bit lost 15 to 20 s of samples

**Found by** the tester of the streams and the sample archive, a model. It came with the fix of [CL6](cl6-second-change-is-missed.md).

**How it showed.** A `udp-listen` concentrator with 70 stations raised its change bit for a minute, with all stores up. Between 435 and 601 of its frames were in no replay.

**Cause.** The minute's frames were released at once. The shipper keeps 4 MB of batches in memory, and took it for granted that older ones were on the spool, which holds only if they come at the stream's own pace. It dropped them before the spool had been offered them.
Frames that are recovered after a restart met the same limit. The shipper also dropped whatever exceeded 32 MiB between two shipments, which three streams could release together.

**Fix.** A batch that is not on the spool is dropped only after the spool has had 8 s and four rounds to take it, so only if the disk is stuck or full. Over 32 MiB of new frames start a shipment at once, and none is dropped.

**Test.** `test_st46_a_large_release_loses_no_frame` in `tests/archive/test_held_frames.py`. The test after it shows that memory stays bounded when the spool fails.

**Cost.** A release stays in memory until it is spooled. With a failed disk, an area holds the last 8 s of new batches even if they exceed 4 MB, and a large release is still dropped in part, unacknowledged.
