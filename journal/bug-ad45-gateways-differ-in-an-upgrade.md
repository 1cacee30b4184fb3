# AD45: old and new gateways show different alarms

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** During an upgrade from 0.4.0 or earlier, the older gateway misses some changes, shows other alarms, or raises one twice.

**Cause.** Since 0.5.0, up to ten changes share an entry of the log, and an older gateway reads only the first.

**Open.** No fix has been tried. The test reads a real gateway's log in that way, and does not run the older release.

**Test.** `test_ad45_*` in `tests/known/test_admitted_rules.py`, which is expected to fail.
