# ES45: five values a second give a swing at a frequency that has none

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** (a) With every sixth row known, a tone at 4.5 Hz was published at 0.5 Hz, with an alert. That came with the fix of ES22, before which such a source was refused. (b) With each value repeated six times, a tone at 0.9 Hz also gave a notice at 4.1 Hz. Release 0.5.0 has (b) too.

**Cause.** Five values a second are enough for the fitted band, but swings are watched up to 5 Hz. Such a sensor counted as whole, so its images were kept.

**Fix of (b).** `pace.filled_rate_hz` finds a sensor that bends only once in 4 to 6 rows, and its images are dropped as a slow source's are. The tester's 6 recordings have no notice near 4 Hz. A file that was resampled from another rate was not tried.

**No fix is possible for (a) from the frequency alone.** At the times k / 5 s, cos(2π 4.5 t) and cos(2π 0.5 t) are equal for every k. So the two grids give the same samples, and any method says the same of both. To name neither
would hide every real swing that such a source shows (ES22), which is worse than naming a real swing at the wrong frequency. Only a filter in the source, before it drops the rows, can prevent it.
A second model confirmed the argument for the frequency alone.

**An angle tells them apart for some sources, but that was not built into the product.** A swing of A Hz at f Hz turns the angle by A / f rad, and dropping rows keeps both sizes. So at the frequency ν that is seen, ν times the angle's amplitude
over the frequency's is 1 for a real swing, and ν / (5 − ν) for an image. A prototype took both amplitudes from 28 s under a Hann window, and called a swing an image if the ratio was under √(ν / (5 − ν)).

Each row has 500 real swings and 500 images of 5 to 30 mHz, with ν from 0.2 to 2 Hz. The noise was 0.7 mHz and 0.01 degrees, and the grid up to 15 mHz off nominal. The check in the last column asks that the angle's
mean slope be within 1 mHz of the mean frequency, and that the grid be over 2 mHz off nominal.

| The source | Images found | Real swings taken for images | The same two, with the check |
|---|---|---|---|
| Sends its own angle and frequency | 500 | 0 | 423 and 0 |
| Rounds the angle to 0.1 degree | 500 | 0 | 423 and 0 |
| Averages its frequency over 0.1 s | 500 | 0 | 424 and 0 |
| Takes the angle against another bus, which swings −1 to 1.5 times as much | 453 | **182** | 0 and 0 |
| Derives its frequency from the five angles | 0 | 0 | 0 and 0 |

So (a) can be mended in part, for a source with its own angle and frequency while the grid is off nominal. Without the check, a real swing's alarm would go to a false frequency. It is not a small change: an area's fit and detection are
given frequencies only, and both would have to move the swing to 5 − ν and not drop it. A real mode and an image at one frequency were not tried, nor was any real sensor. For the last two rows, and for a source with no angle, (a) would remain.

**Test.** `test_five_or_six_values_a_second_report_no_image_either` in `tests/signals/test_pace.py`, and `test_es45_*` in `tests/estimator/detection/test_bands.py` for (a).

**Cost.** None was seen.

## In 0.7.0

**Fixed.** The notice gives [both frequencies](../fast-and-voltage-swings.md). The test is in `tests/estimator/detection/test_bands.py`. A certified mode has no `image_hz`, but its notice does.
