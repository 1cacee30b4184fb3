# ST41: one store's absence was passed on as a stop of all

**Found by** the model that tested the second set of fixes to the samples. The fixes of ST25 and ST27 caused it.

**How it showed.** One store was away for 72 h while the others went on. The next backup had a marker of a stop for that time, so `restore` wanted room for four days of samples, and refused. New disks learnt the marker too, and kept samples for too long.

**Cause.** A store that starts takes the time since its own newest range for a stop. That is only a suspicion, and nothing ever corrected it. While each store kept its own, the others outvoted it, but backups and new disks took the union. Three stores that were away in turn also outvoted the fourth.

**Fix.** One rule, in `archive/store/stops.py`: a time through which a store has run is no stop. A store cuts out of its markers the time that it runs itself ([ST42](st42-false-stop-outlives-a-wrong-clock.md)), and the times that stores on two other machines ran through. It then lets its clock go on. Two machines are what expiry goes by, so the cut never deletes what those two would have kept. A jump of the clock that a store still distrusts does not count as running.

**Test.** `test_one_stores_absence_*`, `test_stores_that_are_away_in_turn_*`, `test_an_absence_after_a_stop_*` and `test_a_stop_stands_*` in `tests/archive/test_stops.py`.

**Rejected.** Cutting out the times that have acknowledged ranges, or keeping no markers and taking the gaps in the ranges for stops. A backlog fills such a gap after the stop, and its samples would lose part of their 24 h. Sensors that are silent leave a gap although the stores run.

**Cost.** None in formats or messages.
