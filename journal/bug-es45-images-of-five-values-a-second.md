# ES45: five values a second give a swing at a frequency that has none

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** (a) With every sixth row known, a tone at 4.5 Hz was published at 0.5 Hz, with an alert. That came with the fix of ES22, before which such a source was refused. (b) With each value repeated six times, a tone at 0.9 Hz also gave a notice at 4.1 Hz. Release 0.5.0 has (b) too.

**Cause.** Five values a second are enough for the fitted band, but swings are watched up to 5 Hz. Such a sensor counted as whole, so its images were kept.

**Fix of (b).** `pace.filled_rate_hz` finds a sensor that bends only once in 4 to 6 rows, and its images are dropped as a slow source's are. The tester's 6 recordings have no notice near 4 Hz. A file that was resampled from another rate was not tried.

**No fix is possible for (a) from the frequency alone.** At the times k / 5 s, cos(2π 4.5 t) and cos(2π 0.5 t) are equal for every k. So the two grids give the same samples, and any method says the same of both. To name neither
would hide every real swing that such a source shows (ES22), which is worse than naming a real swing at the wrong frequency. Only a filter in the source, before it drops the rows, can prevent it.
A second model confirmed the argument for the frequency alone. Where a source also has an angle, that could tell 4.5 Hz from 0.5 Hz, and this has not been tried.

**Test.** `test_five_or_six_values_a_second_report_no_image_either` in `tests/estimator/test_pace.py`, and `test_es45_*` in `tests/known/test_estimates.py` for (a).

**Cost.** None was seen.
