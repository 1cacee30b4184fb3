# OP6: a replaced machine kept valid keys

**Found by** the model that tested the operator's tools.

**How it showed.** A machine was replaced under its old name. When the former one got its power back, it threw the true ledger member out 5 to 8 times in 30 s.

**Cause.** `init` took a node as moved only if its machine's name changed. The check that keeps two stores from leaving at once had the same blind spot.

**Fix.** Both ask `placement.leaving`, for which a new `host` is a move. A replacement that keeps both the name and the address cannot be seen in the description, and needs `init --rekey`.

**Test.** `test_a_machine_that_is_replaced_under_its_name_loses_its_keys` and `test_two_stores_cannot_change_their_hosts_at_once` in `tests/cli/test_init.py`.

**Cost.** A machine that only gets a new address gets new keys too, and stores must change their addresses one at a time.
