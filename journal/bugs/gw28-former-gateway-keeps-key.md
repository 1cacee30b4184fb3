# GW28: a former gateway kept the API's key under another name

**Found by** the model that tested the gateway's fixes.

**How it showed.** `certificates/api.key` was gone, but the same bytes were still in `gateway-1.key`. This was left over from GW13.

**Cause.** `node` removed only the files that the settings name.

**Fix.** It removes the keys and certificates of every node that has left the machine.

**Test.** `test_a_machine_that_is_no_gateway_any_more_loses_a_gateways_secrets` in `tests/cli/test_init.py`.

**Cost.** None.
