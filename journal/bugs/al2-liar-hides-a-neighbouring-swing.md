# AL2: a liar's copy of a tone hides a neighbouring swing

**Found by** the model that tested the fixes to the alarms.

**How it showed.** A liar copied one area's tone of 22 mHz, which made it a confirmed emergency. Another area's swing, 0.045 Hz
away, then grew to 300 mHz with no alarm.

**Cause.** A confirmed alarm of a higher level stood for any claim within 0.05 Hz, whatever its size, kind or area. The same
mistake let such an alarm suppress a confirmed neighbour that was placed roughly, and let a cleared alarm stand for late claims
from 30 s before it rose.

**Fix.** `gateway/alarms/cover.py` has one rule for all of these. The alarm must have a quarter of the claim's size, and an
acknowledged one must say `growing` if the area grows. Beyond the same swing, it stands only for an area that has lately reported
the alarm's own frequency, unless a model placed the alarm. The proof in `docs/alarms.md` now states this rule and what it leaves.

**Tried or considered.** With the alarm's own size alone, a swing that was confirmed as sustained at 80 mHz and growing at 3 had a
second alarm. So an emergency that is not yet acknowledged counts with its largest confirmed size.

**Test.** `tests/gateway/alarms/test_hidden.py`.

**Cost.** An area that swings over four times as much as a confirmed emergency now has an unconfirmed alarm beside it. A steady
swing near an acknowledged alarm, at under four times its size, is still told by that alarm alone.
