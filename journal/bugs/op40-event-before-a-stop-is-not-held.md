# OP40: an event just before a long stop is never held

**Found by** the model that tested the operator's tools. Its scripts were lost, and the model that fixed it reproduced it again.

**How it showed.** `up` ran 6 areas with `retention_s` at 120, and was stopped as soon as it listed a poorly damped event. It was started again 140 s later. After 75 s more, the event was listed, but no store had a hold on it, so its samples would have expired. With the defaults, it takes an event in the last 30 s before a stop of over 24 h.

**Cause.** Gateways asked for holds only on the events of the last `retention_s` by the calendar. Stores do not count a stop towards the samples' age ([ST24](st24-restart-after-a-stop-doubles-the-disk.md)), so they still had the samples.

**Fix.** A gateway also goes back to the oldest unexpired samples that any store reports. Stores of release 0.5.0 report that too. The same run now ends with the hold in place.

**Test.** `test_op40_*` in `tests/gateway/api/test_events.py`.

**Cost.** Each gateway asks the stores for their status once more every 30 s. While a store is down, that delays the holds by 2.5 s.
