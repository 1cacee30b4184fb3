# ZL1: the example alert rule misses one lost ledger member of four

**Found by** the model that listed the promises of 0.7.0, among the manual's contradictions. The model that checked the manual for 0.8.0 found that it still stood.

**How it showed.** It was read in the rule, `max(swingwatch_ledger_members) < 3`. Two centres with no witness have four members, so Prometheus stayed silent when one more loss would have stopped the records.

**Cause.** The metric counts the members that answer, and nothing told how many there should be.

**Tried.** A comment first told the operator to edit the number. That left the default wrong.

**Fix.** Gateways also count the members that do not answer, and the rule fires when every gateway misses one.

**Test.** `test_zl1_*` in `tests/gateway/api/test_windows.py`. It checks the metric and the rule's text, and runs no Prometheus.

**Cost.** One more metric.
