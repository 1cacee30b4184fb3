# NP2: with names as hosts, the firewall failed at boot

**Found by** a model that read the code against the services that it uses.

**How it showed.** The rules loaded by hand, but not without DNS. The site's own rules, in the same file, were then not loaded either.

**Cause.** `nft` looks names up as it loads, and one error rejects the whole file.

**Fix.** `init` looks the names up and writes addresses. If it cannot, it warns and writes an empty table, since rules that lack a host would stop the cluster. It [replaces no earlier file](qd1-failed-look-up-opens-the-firewall.md) with that.

**Test.** `test_every_address_of_a_name_is_admitted_with_no_dns` in `tests/cluster/test_firewall.py`.
