# ES91: an alarm after a fall in damping can come later than in 0.6.0

**Found by** a model that timed the alarms of both releases on the same 48 simulated falls. [The figures and the method](../describes-until.md#the-first-alarm-after-a-fall) are with the design.

**How it shows.** Of the 33 falls on which 0.6.0 raises an alarm, 9 get it 2 or 4 s later, and one gets none in 30 s. Of its 18 emergencies, 5 come 2 to 6 s later, and two do not come in 30 s. No alarm comes sooner.

**Cause.** [A vote's error](../withholding-rules.md#the-votes-error) now takes in the movement of its pole, in `area/local.py`. A fall moves the pole, so the error is widest just when the mode should alarm.
The withheld range then has a higher top, and fewer areas are sure enough to report `poorly_damped`. On seed 5700022, 10 s after a fall to -0.9%, the range is -5.1 to 12.7%, for -0.4 to 2.6% in 0.6.0, and 2 areas warn, for 7.
On seeds 5700010 and 5700014 the new damping is also withheld as `forced_or_undamped` for four windows in which 0.6.0 publishes it. That step was not traced.

**Tried.** Each change was made alone, on the 12 falls whose alarms differ.

| Change | Falls with no alarm later than in 0.6.0 |
|---|---|
| None | 0 |
| `SLOW_SHARE` back at 0.25 | 0 |
| The movement counts only once the check has failed | 10 |

The last was not kept at first, since without the wider error the tuning set had 38 wrong readings, for 27.

**Fixed** by that last row. The comparison had been unfair: a reading is wrong by its own error, and the wide error was 7% wider on average. At equal mean width, both leave 19 wrong readings. So a second error for warnings was not needed.

Both releases then ran on 96 new falls (seeds 8700000 on), with the [narrower intervals](../intervals-and-listing.md) and physical changes of damping.

| | Falls with one: 0.6.0; now | Lost | Sooner | At the same time | 2 s later | Mean change |
|---|---|---|---|---|---|---|
| An alert or an emergency | 59; 59 | 0 | 12 | 42 | 5 | −0.5 s |
| An emergency | 34; 37 | 0 | 9 | 23 | 2 | −0.5 s |

**Test.** `tests/estimator/test_alarms_after_falls.py`. Seed 5700062 replaces 5700032, on which 0.6.0 raises no alert either now that the fall is physical. On that seed's earlier recording, both alert at 60 s.
