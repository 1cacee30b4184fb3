# GW1: one revision stopped all alarms for half an hour

**Found by** the model that reviewed the gateway's code.

**How it showed.** A mode read 4%, then about 0%, and stopped. When one of its 4% windows was revised, the judge threw an error.
Every gateway restarted its alarms, met the same record, and failed again.

**Cause.** The revised reading took its level from the newest readings, and so could raise more than it could hold. Errors were
caught only around the whole service.

**Fix.** A reading counts only if its revision adds it, and only if it is among its mode's newest.

Any failure now costs its own record. The earlier version stands again or, if there is none, the window counts as unseen. That
keeps time moving, so a bad record that only breaks later ones ages out. The `blind` alarm rises and says why, and `/healthz`
fails while the newest record does.

**Considered and rejected.** Capping the level at the revised reading's own would have raised a false alarm for the old 4%. A new
kind of alarm for the failure would have made gateways of 0.5.0 skip that entry of the log.

**Test.** `tests/gateway/alarms/test_failures.py`, and the random histories of `test_alarm_histories.py`. `bench adversary --edges`
finds the error in 0.5.0.

**Cost.** None was seen.
