# RB6: a new label or limit blinds a healthy gateway for a moment

**Found by** the model that checked clients' requests against the promises.

**How it showed.** With no fault, one area got a label. For 1.5 s, `/v1/swings` said "The monitor cannot see the grid", `/v1/modes` was 503, and the C37.118 points were invalid, while `/healthz` stayed 200. That ledger held only refusals, which are quick to judge. In the promise rig, the DNP3 and IEC 104 points of all three gateways went invalid at each such change.

**Cause.** `Gateway._run_alarms` starts a new `AlarmService`, whose `Recent` is empty. The outputs have no current record until it has judged up to 2,400 records again.

**Fix.** The alarm service takes new settings in place, where it used to be replaced by one that knew nothing. A new limit still needs a new judge, so that all gateways have the same evidence. That one now reads 1,200 records and decides on none of them, and the old evidence is shown meanwhile, for as long as it is current. The record that follows a new limit waits for that.

**Test.** `test_rb6_*` in `tests/gateway/alarms/test_new_settings_alarms.py`.
