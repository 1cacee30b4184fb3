# NJ33: the ranges of streams that fail very often are not all shown

**It is open.** It was **found by** a model that read [the journal](../stream-ranges.md). Its other half, a full store that could not free its surplus, [is fixed](ns2-takeover-fills-disks.md).

**How it shows.** A store keeps 80,000 ranges of one area's streams for a day's retention. An area of 1,000 streams that each fail 80 times a day reaches that. Further ranges are missing from `streams` in `acknowledged`, and nothing says so. The frames are stored, and the area's own `ranges` are not affected.

**Cause.** The bound keeps a liar from filling the stores' tables, and is the same for every area.

**Not tried.** The bound could grow with the number of streams in the settings.

**Test.** `test_nj33_*` in `tests/known/test_samples_left.py` is expected to fail.
