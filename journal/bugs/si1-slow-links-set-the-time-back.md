# SI1: slow links set the cluster's time back

**It is fixed.** It broke P3, with every clock right.

**Found by** [the simulation](../simulation.md), with seed 300 and 8 episodes. All links were narrow for 30 s.

**How it showed.** All three coordinators stepped their time back by 3.6 s, and forward again 7 s later. Meanwhile, two windows got their first word after up to 6.1 s.
With a plain delay of 1.4 s on every link, and then a ledger that stalled, `overdue` came after 4.9 s. By the same cause, an estimate of that age could pass as current. That was not seen.

**Cause.** `VotedClock` reads each peer's clock, and the areas' clocks and samples, as their messages arrive. If all are over 1 s late for 5 s, they agree on an earlier time, and outvote the coordinator's own clock.
While the links are slow, the gateways allow for that lag. Once the links are quick again, they believe the coordinators, whose step forward takes another 5 s.

**First fix, replaced.** Each beat had its sender's monotonic clock, which showed how much longer than usual it had waited. A delay that was there when the link came up stayed unseen, and a lasting one was forgotten at 0.5 ms a second.

**Fix.** A beat also echoes the last one from each peer, which gives the round trip. So a peer's time is a range, and it votes for the point in that range that is nearest to the confirmed time, or before that to this machine's clock.
A beat with no echo is no vote, which delays a start by one beat. No round trip bounds the areas' votes, so they cannot set a confirmed time back unless a coordinator's clock agrees.

**What it costs.** A coordinator that starts with its clock ahead by less than its links' delay takes that clock for right, until the links are quick again. That needs two faults, where the old error needed one, and no record precedes its samples.

**A wrong guess.** A negative round trip was at first taken as zero. But it is an echo from before a reboot, and a coordinator that restarted behind slow links then took its peers' time 1.4 s early.

**Test.** `test_each_window_gets_its_word_in_time_after_all_links_were_slow` in `tests/simulation/test_seeds.py`, and the tests with `slow_links` in their names in `tests/protocol/test_clocks.py`.
