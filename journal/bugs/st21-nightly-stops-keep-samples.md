# ST21: on a server that was stopped every night, most samples never expired

**Found by** the model that tested the fixes of samples and backups. The fix of CO9 caused it.

**How it showed.** A server ran for 8 h a day. Its oldest samples grew 16 h older every day, so its disk would have filled.

**Cause.** One marker held the sum of all the stops that expiry leaves uncounted, and each new stop began its wait afresh.

**Fix.** Each stop has its own marker, which goes once the samples have gone on for a retention since, summed over starts (`StoreDisk._resume`). A store so keeps up to 25.25 h of running time, which is what its disk is sized for.

**Test.** `test_stores_that_are_stopped_every_night_keep_one_retention_of_running_time` in `tests/archive/store/test_wrong_clocks.py`.

**Cost.** One empty file for each recent stop. At 8 h a day, samples stay for three to four days by the calendar, as a stop cannot be told from a clock that has jumped ([ST2](st2-clock-ahead-deletes-samples.md)).
