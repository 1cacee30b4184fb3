# GO10: the Prometheus alert for dropped samples can stay silent

**Found by** a model that tried 0.8.0 with other programs.

**How it showed.** For the totals 100, 0 and 30, `promtool test rules` showed no alert, although 30 s of samples had been dropped.

**Cause.** The example rule applied `delta` to a total that starts again with its area. That gives -70.

**Fixed.** The rule in `deploy/prometheus-alerts.yml` uses `increase`, which allows for a restart and gives 30.

**Test.** `test_the_rule_for_dropped_samples_allows_for_a_total_that_restarts` in `tests/gateway/api/test_windows.py` checks the rule's text. On those totals, `promtool test rules` of Prometheus 2.42 now shows the alert, and none for the rule of 0.8.0.
