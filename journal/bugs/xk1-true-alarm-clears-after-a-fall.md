# XK1: a true alarm of low damping clears with no better reading

**Fixed.** An alarm about a damping that ends with no better reading since it rose now ends as `lapsed`, and never as `cleared`. It ends at the same time as before. [The decision](../one-right-alarm.md) has more. The tests are `test_xk1_*` in `tests/alarms/test_right_alarms.py`.

The rest of this file is from before that.

**Found by** the model that tested the fixes to kinds of swings and to withholding.

**How it shows.** A mode fell for good from 6.1% to 2.6% during a ringdown. Its alarm cleared 30 s after the last reading, of 2.4%. Release 0.7.0 kept it up.

**Cause.** Readings that sink are withheld, and `_is_measured` in `alarms/grounds.py` does not count their figures. Too few poor readings are left for the damping to stand. The fix of [JE43](je43-burst-leaves-a-false-alarm.md) relies on that.

**Measured.** On 100 lasting falls, 7 of the 73 alarms that stood before readings that sink were withheld no longer do. Six clear, among them an emergency for a mode of 1.8%. One never rises, as its withheld range ends at 5.0% where its interval ended at 4.86%.

**Fixed in part.** Once one poor reading of a ringdown is published, its poor withheld figures count towards the three that make a damping stand. The same records of 60 lasting falls and 60 bursts on healthy grids were judged in each way. The choice was made on these grids.

| Withheld readings that count | True alarms that stand, of 54 raised | False alarms that stand, of 18 raised |
|---|---|---|
| None | 44 | 4 |
| Those whose whole range is poor | 49 | 5 |
| **Those whose figure is poor** | 50 | 6 |

**The second fix.** A burst and a fall read alike at first, but after a burst the decay quickens again. So poor withheld figures now hold an alarm by themselves, if one of them has a range that ends under a point above the limit, and unless three later windows of that ringdown show a quicker decay.

| Stored reports, played without the rounds | 0.7.0 | The first fix | Now |
|---|---|---|---|
| 200 falls that were in view: alarms that stand; raised | 148; 153 | 159; 169 | 166; 169 |
| 50 new falls | 33; 34 | 36; 38 | 37; 38 |
| 90 new bursts on healthy grids: false alarms that stand | 5 | 5 | 0 |

Every alarm that 0.7.0 kept on these 250 falls is kept. One rose 2 s later than in 0.7.0, before this fix too. The case whose alarm never rose was not run again, and nothing was changed for it.

**The third fix.** An alarm still ended if its swing died after two poor readings. Two now hold it, if one is withheld for a fall and its whole range is poor. The choice was made on these 99 falls and 98 bursts on healthy grids.

| Poor readings that hold an alarm | True alarms that stand, of 45 raised | False alarms that stand, of 17 raised |
|---|---|---|
| Three | 41 | 1 |
| One | 43 | 3 |
| Two | 43 | 2 |
| **Two, one of them wholly poor** | 43 | 1 |

On 39 new falls and 39 new bursts, it changed nothing. Letting any two published readings do made every alarm of low damping lapse a window later, which a test caught. Those that withheld figures hold can now do so.

**Still open.** If the swing dies after one poor reading, or only rough ones, the alarm ends with it. The two such falls above had ranges such as 0 to 9.4% and −0.9 to 11.3%, and one reading alone let false alarms stand.
What is left is no regression, so nothing is undone: 0.7.0 raises no alarm at all on those two, and kept none of the four that cleared among the 250.

**Tests.** `test_xk1_*` in `tests/offline/test_falls_and_steady_tones.py` and `tests/alarms/test_standing.py`. The one in `tests/known/test_damping.py` is expected to fail.
