# FL1: a backlog hardly moves on a link that loses over 5% of its packets

**How it shows.** New samples still cross such a link. A backlog and repair fall to 4 kB/s on each link, even if it is idle, and wait until the losses end.

**Cause.** A sender takes a loss of over 5% for a full link (`net/spare.py`). It cannot tell a faulty line from a queue that overflows.

**Why it is open.** Two cases need that rule. A link that opens behind a full queue never learns its own shortest delay. And a router with a queue of under 20 ms drops packets before any delay shows. Without the rule, repair took 340 kB/s of a link's 830 from the new samples ([long-links.md](../long-links.md#the-same-cut-with-the-busier-centre-surviving)).

**A possible fix.** All senders could pause in the same second, and see whether the losses go on. That was not built.

**Test.** `test_a_backlog_moves_on_an_idle_link_that_loses_many_packets`.
