# NB2: a stopped tone is listed again as a poorly damped mode

**Found by** the practice system (`forced`, 10 areas, seed 0). The tone of 0.43 Hz had stopped, and its alarm had ended. The headline rightly said "The grid is well", above a running event: poorly damped, 0.43 Hz, 0.5 to 2.5%. `analyze` of the first 230 s of that scenario gives the same: an ambient event of 0.5 to 2.3%, which is still going at the end.

**Cause.** As in [GT1](gt1-stopped-tone-stays-as-low-damping.md), the tone stays in the ambient samples for minutes, and reads there as a mode with little damping. The alarm rules ignore such a reading while a certified tone lies in its span. The tracker of events has no such rule.

**Open.** Events and alarms should share that rule.

**Test.** `test_nb2_*` in `tests/known/test_events_listed.py`.
