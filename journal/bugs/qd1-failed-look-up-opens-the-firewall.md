# QD1: a failed look-up replaced the firewall's rules with none

**Found by** a model that reviewed the fix of NP2, before any release had it.

**How it showed.** `init` was run again while one host's name could not be looked up. It warned, replaced each member's rules with an empty table, and then told the operator to load those. That opens the ledger's ports to everyone.

**Cause.** The empty table was meant for a first run, where rules that lack a host would stop the cluster. It was written on every run.

**Fix.** After a failed look-up, `init` writes a file only for a member that has none. The earlier files admit no machine that was added in that run, so the warning says to run `init` again before any bundle is copied.

**Test.** `test_a_failed_look_up_replaces_no_rules` in `tests/cluster/test_firewall.py`.
