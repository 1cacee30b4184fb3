# WC5: a change of settings in an outage takes the alarms off the screens

**Found by** the model that tested the clients and connectors.

**How it shows.** An emergency of low damping was up, and the ledger lost its quorum. New bundles changed only `unseen_above_pct`, which restarts nothing. Both gateways dropped the emergency from `/v1/overview`, whose state went from `emergency` to `blind`, until records came. Each also posted a second `no_records`. In another run, a swing that went on got a new alarm in place of its acknowledged one, and `watch` later said that the old one had ended and then that it was raised.

**Cause.** `_run_alarms` in `gateway/service.py` makes a new `AlarmService` at any change of `[gateway]` or of a label. `successor` gives it an empty `AlarmLog`, which only the ledger can fill. By the code, a gateway that is cut off does the same.

**Fix.** The alarm service takes new settings in place, where it used to be replaced by one that knew nothing. It is the same bug as RB1.

**Test.** `test_rb1_*` in `tests/gateway/alarms/test_new_settings_alarms.py`.
