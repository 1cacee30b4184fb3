# SI1: slow links set the cluster's time back

**It is partly fixed.** It breaks P3, with every clock right. A beat now has its sender's monotonic clock, which shows how much longer than usual it has waited, and that wait is no vote for going back.
A delay that was there when the link came up is still unseen, and a lasting one is forgotten at 0.5 ms a second. Only a round trip would bound those.

**Found by** [the simulation](../simulation.md), with seed 300 and 8 episodes. All links were narrow for 30 s.

**How it showed.** All three coordinators stepped their time back by 3.6 s, and forward again 7 s later. Meanwhile, two windows got their first word after up to 6.1 s.
With a plain delay of 1.4 s on every link, and then a ledger that stalled, `overdue` came after 4.9 s. By the same cause, an estimate of that age could pass as current. That was not seen.

**Cause.** `VotedClock` reads each peer's clock, and the areas' clocks and samples, as their messages arrive. If all are over 1 s late for 5 s, they agree on an earlier time, and outvote the coordinator's own clock.
While the links are slow, the gateways allow for that lag. Once the links are quick again, they believe the coordinators, whose step forward takes another 5 s.

**A fix to try.** A time that is read from a message is only a lower bound. So step back only if a round trip bounds the delay, or if the machine's own clock has stepped.

**Test.** `test_each_window_gets_its_word_in_time_after_all_links_were_slow` in `tests/simulation/test_seeds.py`, and for what is left `test_coordinators_that_start_behind_slow_links_*` in `tests/protocol/test_clocks.py`.
