# NY5: two liars kept an honest area's swing from its hold

**Found by** a model that tested what lying areas can do, on a cluster of ten areas.

**How it showed.** Each liar reported four faint swings that kept moving. The hold of an honest area's swing of 70 s ended after 47 s, and never grew.

**Cause.** A gateway asked for 30 holds in a pass, the newest first, and the liars made 40 events in that time. It also read only the newest 1,000 events.

**Fix.** Within a rank, areas take turns, and the one that was served longest ago goes first. Each pass reads the last two minutes' events, and goes on through the older ones.

**Test.** `test_ny5_*` in `tests/gateway/history/test_crowded_by_liars.py`.
