# OB1: a gateway that starts with no ledger member raises a second alarm

**It is open.** It came with [one book of alarms](../one-book.md), and the model that ran the rig's plan `long` found it.

**How it showed.** A gateway restarted while the ledger had no quorum. It left out the logged alarm, and paged the same swing again as an unrecorded one.

**Cause.** Coordinators used to keep an extract of the log for such a gateway, and no longer do.

**Fixed in part.** The gateway reads the log from any member that runs, which needs no quorum. If none runs or can be reached, it has no source. Asking the other gateway would need a link between them.

With that fix, `long` kept promises 51 and 57, also when a gateway restarted with an empty disk and no quorum.

**Weighed, and not built: its own disk.** The gateway keeps a copy of the log for reports. But a copy that is an hour old may hold an acknowledged alarm that has since cleared, or a shelving that was lifted, and either would keep a new swing from paging anyone.
It cannot tell how old the copy is in entries, and with an empty disk it has none. A second page for a known swing is the safer error.

**Test.** `test_a_gateway_that_starts_and_reaches_no_member_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.
