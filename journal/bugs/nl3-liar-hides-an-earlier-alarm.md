# NL3: one liar kept a late swing from its confirmed emergency

**Found by** a model that tested the core with a lying area on a real cluster.

**How it showed.** Three honest areas told a swing of 80 mHz late, one after another. After the first, a liar confirmed single windows with no odds, which raises no alarm. The other two then raised none either.

**Cause.** Gateways remembered only the size at which a window had been confirmed. They weighed that size again with the newest witnesses, and so took an alarm that had never risen for told.

**Fix.** The alarm rules keep the level that each window in fact reached: [Confirming late windows](../late-windows.md). Gateways also keep the claims of a swing's loudest 2f + 1 areas. Before, they dropped the honest claim that liars had confirmed on time.

**Tests.** The three `test_nl3_…` and `test_liars_neither_lower_nor_invent_a_confirmed_earlier_alarm` in `tests/gateway/alarms/test_late_liars.py`.
