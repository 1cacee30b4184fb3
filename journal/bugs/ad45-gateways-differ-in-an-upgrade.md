# AD45: old and new gateways show different alarms

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** During an upgrade from 0.4.0 or earlier, the older gateway misses some changes, shows other alarms, or raises one twice.

**Cause.** Since 0.5.0, up to ten changes share an entry of the log, and an older gateway reads only the first.

**Fix.** Changes share an entry only once every other gateway's heartbeat shows that it runs 0.6.0 or later.

**Test.** `test_a_gateway_of_0_4_0_*` in `tests/gateway/alarms/test_restarts.py`. It reads a real gateway's log as that release does, and does not run the older release.

**Cost.** Until then, and while a configured gateway has never started, each change takes a write of its own. Both releases now show the same alarms, but each still decides by its own rules.
Where those differ, one can end an alarm that the other raises again. So the gateways should still be upgraded one right after another.
