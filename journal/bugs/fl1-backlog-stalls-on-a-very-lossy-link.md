# FL1: a backlog hardly moves on a link that loses over 5% of its packets

**Found by** a model that read the rule, and it is also known as NJ1.

**How it showed.** New samples still crossed such a link. A backlog and repair fell to 4 kB/s on each link, even if it was idle, and waited until the losses ended.

**Cause.** A sender took a loss of over 5% for a full link. It could not tell a faulty line from a queue that overflows.

**Fix.** All senders on a lossy link pause in the same seconds, and count what the line itself loses: [backlogs.md](../backlogs.md#a-line-that-loses-packets).

**Tests.** `test_a_backlog_takes_the_spare_room_whatever_the_line_loses` and `test_a_lossy_link_gets_more_stripes_while_it_has_room`.
