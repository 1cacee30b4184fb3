# OP26: gateways with different thresholds clear and raise in turn

**Found by** the model that tested the operator's tools.

**How it showed.** While a new threshold is rolled out, the gateways can clear and raise an alarm in turn.

**Cause.** Each gateway judges the one shared book by its own settings.

**Fix.** A gateway that starts puts its thresholds into the alarm log, if they differ from those there. The others stop deciding, read the last hour again with the new ones, and go on.

**Tried or considered.** To let only gateways with the newest settings decide would leave no alarms if that one gateway failed.

**Test.** `test_gateways_do_not_fight_*` and `test_a_named_modes_thresholds_*` in `tests/gateway/alarms/test_restarts.py`.

**Cost.** While it reads again, a gateway says that it is blind, as at its start. One that restarts with the old settings during a rollout brings them back until the next one starts with the new.
