# GW20: a gateway that had read nothing said that there was nothing

**Found by** the model that reviewed the gateway's code, as PC18 by the model that checked clients' requests against every promise, and as CN8 by the model that tried the console.

**How it showed.** During an emergency, a gateway that started without the ledger gave 0 alarms in its metrics and its console, and empty trends, baselines and exclusions.

**Cause.** Empty memory was served as an empty answer. `/v1/shape`, an area's sensors and an event's alarms hid failed reads in the same way.

**Fix.** Trends, modes, shapes and an event's alarms answer 503. Baselines and exclusions name all that is not stored as `lacking`. The metrics are left out. The overview has `knows_alarms`, the list of sensors has `whole`, and the console says both in words.

**Test.** `tests/gateway/test_not_known.py`, which walks every route.

**Cost.** `/v1/trend` and `/v1/modes` are 503 until a gateway has read the last hour.
