# ST16: a range is acknowledged without a late stream's frames

**Found by** the model that reviewed the storage code.

**How it shows.** A span can be acknowledged before a late stream's frames are stored, and a late stream can leave a false gap.

**Cause.** The packer goes by the median of its streams, which of two is the slower, and a late stream has no claim until its frames are packed.

**Fix.** Storing and acknowledging are now apart. Frames are shipped as before, and the first batch with frames of a span claims it, which ends the false gap. The shipper holds the acknowledgement back (`archive/ranges.py`) until every live stream has been packed past the span, and every batch with late frames of it is on two stores. That also covers a large area whose 2 s fill several batches. A span whose late batch was dropped is never acknowledged.

**Rejected.** Holding the frames back until the slowest stream has come. One late stream would then keep all the others off the disks.

**Limit.** A stream that is over 60 s behind, or silent for over 7 s, is not waited for, or one bad device would end all acknowledgement. The area has not received its frames when it acknowledges their time.

**Test.** `tests/archive/test_late_streams.py`.

**Cost.** The ranges of an area with several streams follow the slowest, and pause for about 8 s when one fails. If the area stops meanwhile, those seconds can be replayed but are shown as a gap. An area with one stream is not affected.
