# VG4: a faint notice stood for a large ringdown's peak

**Found by** the model that tested the fix of [UW4](uw4-ringdown-grows-as-it-dies.md).

**How it showed.** A well-damped ringdown of 80 mHz was kept with a peak of 0.9 mHz, where 0.7.0 had 53.

**Cause.** Any earlier notice kept later fits out of the peak, although a quick decay is over before a notice can size it.

**Fix.** A fit counts again if it is over four times the notices' size.

**What failed.** Taking every fit's size but not its time left a peak that its own record did not hold.

**Test.** `test_vg4_…` in `tests/events/test_ringdowns.py`.

**Cost.** None was measured.
