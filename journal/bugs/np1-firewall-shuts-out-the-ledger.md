# NP1, NO2: the firewall's rules shut the ledger's own machines out

**Found by** two models apart, of which one read the code and one ran the manual's commands.

**How it showed.** With the rules loaded, the records stopped at the next restart. It needed names with both IPv4 and IPv6 addresses, or a `host` that was its interface's second address.

**Cause.** The rules admitted one IPv4 address for each host, and no node chose the address that it dialled from. They let open connections be, which hid the fault.

**Fix.** The rules admit every address of a name, and the loopback interface. Clients dial from their host, and members do so by a NAT rule. [trust.md](../trust.md#the-firewall) has the options.

**Test.** `tests/cluster/test_firewall.py`, between two network namespaces.
