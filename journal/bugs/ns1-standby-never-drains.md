# NS1: a large standby never shipped its spool

**Found by** a model that tested areas of 1,000 and 2,000 PMUs with standbys.

**How it showed.** The spool of a standby on duty did not shrink. Release 0.9.0 mended that for 1,000 PMUs, by keeping new batches out of the backlog's budget. With 2,000, the spool still had 1,062 files two minutes after a kill of the first half, on shared cores.

**Cause.** Three more things had been sized for small areas.

- The backlog in flight was at most 8 MiB, and memory held 32 MiB of batches. That is 1.4 s and 5.5 s of such an area, so new batches were shed to the spool as fast as old ones left it.
- Each fetch named up to 256 batches, although a reply holds two large ones. An area pays for each name, so its batches waited, and a store dropped its link for asking too often.
- To keep its held frames in the `unshipped` file, the standby unpacked them all, up to twenty times a second. That was 35% of its processor time.

**Fix.** Those budgets grow with the area's rate. A fetch names twice as many batches as the last reply held. The shipper keeps the frames that it has packed until they are sent.

**Test.** `test_ns1_*` in `tests/archive/test_large_pairs.py`.

**Cost.** An area of 2,000 PMUs may keep about 120 MB of batches in memory. Each comparison still takes 65 of the 80 messages a second that an area allows itself, so such a standby has little to spare.
