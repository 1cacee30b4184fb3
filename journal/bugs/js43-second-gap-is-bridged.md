# JS43: a second gap is bridged

**Fixed.** A range still bridges such a gap, which lost no received frame. A replay now counts every gap from the stamps, and names the first 20 of each stream ([the reasons](../replay-remarks.md)). The test is in `tests/archive/test_remarks.py`.

The rest of this file is as of release 0.8.0.

**Found by** the model that read the project's own admissions.

**How it showed.** An outage of 3 s that followed one lost frame lay inside an acknowledged range, and its replay named nothing as missing.

**Cause.** To bound the number of ranges, `archive/packer.py` bridges a gap that ends within `GAP_SPACING_MS` of another, even one that is much longer than the first.

**Fix, in part.** Only gaps of under 1 s are bridged now.

**Still open** for those. Showing each lost frame would take up to a range for every second frame, and every store keeps and exchanges all ranges.

**Tried.** Allowing a burst of twelve gaps gave a lossy stream 16 ranges in 20 s in place of 5, and still hid gaps after the burst.

**Test.** `test_js43_*` in `tests/archive/test_shipping.py`. The one in `tests/known/test_samples_replay.py` shows what is open.

**Cost.** A stream that keeps stopping for a second has up to five times as many ranges.
