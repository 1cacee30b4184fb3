# PC51: a lag towards one coordinator let an area's wrong clock overrule the other two

**Found by** the model that tested the fix of [PC37](pc37-lagging-link-slows-an-area.md), which caused it.

**How it showed.** Ten areas had clocks that were 5 s ahead, which alone does no harm. Once what they sent to one coordinator lagged by 6 s, every window was refused as `too_few_areas`.

**Cause.** The lag widened that coordinator's bounds, and `RoundTrips` let the machine's clock raise a known time anywhere within them. The area keeps the highest of its last times, so the loosest bound won. It then closed each window before its samples existed.

**Fix.** The machine's clock counts only while no time is known, or once the known time has left the bounds.

**Test.** `test_pc51_*` in `tests/protocol/test_clocks.py`.

**Cost.** A suspend that is shorter than a lasting inward lag leaves the node slow by that suspend until the lag ends. Before PC37's fix it was slow by the whole lag.
