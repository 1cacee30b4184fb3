# ST42: after one start with the clock ahead, every restart stopped expiry for a day

**Found by** the model that tested the second set of fixes to the samples. The fix of ST26 caused it.

**How it showed.** A server and its sensor started 30 days ahead, and were put right. With a restart every 20 h, the oldest samples were then 20, 40, 60 and 80 h old.

**Cause.** The marker of those 30 days stayed, as the samples had reached its end. Each start held the clock back to the marker's beginning, although the store had since run far into it.

**Fix.** The rule of [ST41](st41-one-absence-becomes-a-stop.md). A store cuts the time through which it runs out of its markers, five minutes at a time. What is left behind it is a real stop, and what lies ahead holds nothing back.

**Test.** `test_expiry_goes_on_over_restarts_*` in `tests/archive/test_stops.py`, also with a real stop inside the false one.

**Cost.** Until the wrong date is reached, a store renames an empty file every five minutes. If a clock is so far behind that it runs through a real stop, that stop is shortened by the time for which it does.
