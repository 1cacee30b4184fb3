# NP6: an emergency waits in Alertmanager behind an earlier alarm

**Found by** a model that read the code against the manuals of the services that it uses. With grouping by `alertname` and the default waits, an emergency had not paged after 90 s. It can take five minutes.

**Cause.** All alerts have one name, so they join one group.

**Open.** The manual now gives a grouping that avoids it. Putting the level in the name would fix the default too, but would break routes that match on that name.

**Test.** `test_np6_*` in `tests/known/test_alarms_and_calls.py`.
