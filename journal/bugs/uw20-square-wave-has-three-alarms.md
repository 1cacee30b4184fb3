# UW20: a square wave's harmonics get alarms of their own

**Fixed.** A harmonic that calls for an alert is listed in its load's alarm, and stays listed through a fault. Harmonics share an alarm even if only one area sees their load's own frequency. That area keeps its unconfirmed alarm, as P6 demands. A flow's noise is read between the odd harmonics. [The decision](../one-right-alarm.md) has the rule and its limits. The tests are `test_uw20_*` in `tests/alarms/test_right_alarms.py`.

The rest of this file is from before that.

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** A governor that hunted at 0.4 Hz raised an emergency with no source, and alerts at 1.2 and 2.0 Hz.

**Cause.** Only the second and third harmonics are known. They are also warned of before their swing, as their cycles are shorter.

**Fix.** It is open. Adding the fifth would not be enough: in that case, 12 areas warn of the third harmonic, and only 5 to 8 of the swing itself. So the others' claims would have to be excused on other areas' word, which P6 forbids.

**Tried.** With the fifth and seventh known too, the case still raised three alarms. Both harmonics' alerts rose 4 s before their swing was confirmed.

**A trial of folding.** Once a swing's alarm was confirmed, smaller alarms at three, five and seven times its frequency were ended, and no new ones rose. On 12 square waves, confirmed alarms fell from 22 to 15.
But the first case got five alarms in place of three: both alerts still rose first, and came back as advisories from the areas that see only a harmonic. And another plant's tone of 18 mHz at such a multiple fell from an alert to an advisory. It was not kept.

**The lost source.** A flow's error is the median of five readings beside its swing, at `NOISE_BINS` in `estimator/area/energy_flow.py`. For a slow swing, three of them lie beside the third and fifth harmonics, which so count as noise.
In the first case, 7 of 35 windows name the source, and 33 do without the test against that error.
Readings at 3, 4, 8, 9 and 10 cycles name it in 32, but would meet the third harmonic of a swing near 0.6 Hz. The second lowest reading, scaled by 1.74, names it in 28.
In 1,000 windows of pure noise they name 5 and 4 false sources, where the median names 2. That is too few to tell, but a wrong name is worse than none, and neither was run on the outside grids. So neither was kept.

**Test.** `test_uw20_*` in `tests/alarms/test_right_alarms.py`.
