# LT21: a warning of a faint mode's fall raises no alarm

**Found by** a model that read the loosened tests. A model that checked the changed tests found that no test showed it any more.

**How it shows.** An ambient mode that was at 8% is withheld as `changing`, with a range of 1 to 9%, at a third of the loudest mode's size. No alarm rises until its damping is certified, or its range is all under 5%. Release 0.5.0 raises none at that size.

**Cause.** `_is_main_mode` in `alarms/evidence.py` asks for half of the loudest mode's size, unless the band is named. That is what the fix of [AD21](ad21-faint-fall-raises-no-alarm.md) leaves.

**Tried.** With a lower share, 22 hours of mains raised 17 alarms. The commit that ended those (ba16d0e) also changed what the size is compared with, and the lower share has not been measured by itself. `bench mains` would do that.

**Test.** `test_lt21_*` in `tests/known/test_loosened.py` has the old sizes, and is expected to fail.
