# AL26: a swing that levels off and grows again stays acknowledged

**Found by** the model that tested the second set of fixes to the alarms.

**How it showed.** A swing grew to 29 mHz, was steady for 30 s, and was acknowledged. It then grew to 400 mHz, and the alarm was only `updated`.

**Cause.** The fix of CN1 keeps the kind `growing` through 30 s of `sustained` windows, since a gap or a fault gives those too. So the second growth was no change of kind. `_grows_again` in `alarms/judge.py` counted only windows with no swing as a pause.

**Fix.** A window in which the swing has levelled off counts as a pause too. Its size is within a tenth of the window before, and its notice reads under a quarter of the growth that follows. After 10 s of pause, growth must be acknowledged again.

**Tried or considered.** The size alone cannot tell. Through the gap of 10 s in CN1's case, the confirmed size stays at 26.5 to 27.0 mHz, so that rule would reopen CN1. But the
notice's damping stays at −0.9 to −1.0% there, where a limit cycle reads −0.07 to −0.02%. A fault can bring the reading to −0.3%, but it moves the size.
A first version took the growth from a withheld mode, which has no single figure, and announced it 26 s late on a running cluster.

**Test.** `test_growth_after_a_steady_stretch_*` in `tests/alarms/test_growth.py`. CN1's tests are unchanged.

**Cost.** The areas' readings take some seconds to fall to zero, so a plateau must be that much longer than 10 s. A gap that follows a fault at once can pass for a plateau, and then asks for another acknowledgement.
