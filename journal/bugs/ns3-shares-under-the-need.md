# NS3: on disks of the size that `init` printed, pairs used up their shares

**Found by** a model that tested the stores with the fleet's proportions.

**How it showed.** `init` asked for 608 MB a store. Acknowledgement stopped before the first samples expired, with 215 MB free on every store.

**Cause.** The stores shrank every share to leave room for a lying half, and `init` left that out. They also divided each disk among all areas, so a further store raised no share.

**Fix.** [One rule](../room-on-a-store.md) gives the need to both.

**Test.** `test_ns3_*` in `tests/archive/store/test_duties.py`.

**Cost.** `init` and `status` ask for larger disks where areas have standbys, by 58% in this case.
