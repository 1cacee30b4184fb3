# QI1: a leader that is cut off from late areas keeps the lead

**Found by** a tester, while tracing [another failover that came too late](leader-lost-with-its-areas-after-a-cut.md).

**How it shows.** Add this to a scenario with ringdowns, and run `swingwatch drill cut-leader-from-areas --faults 3 --areas 10 --scenario FILE`.

```toml
[[link_faults]]
kind = "late"
share = 1.0
strength = 1.0
```

The lead never changed, and 6 of 9 answerable windows were refused as `too_few_areas`, although both followers heard every area. With a `strength` of 0.2, the lead changed each time and no window was lost.
The code from before the [new rules for the lead](../who-waits-for-whom.md#the-lead-after-a-cut) also kept its leader, and lost 3 of 9. No answer was wrong or late.

**Cause.** A leader that beats gets as long again as the areas took to report. But a leader that hears too few areas holds back only until 2 s after the window's end, and then appends a refusal.
If the reports take about 1 s, the refusal comes first. The follower takes it for progress, and the same happens in every window.
In the protocol's simulation, that begins between 0.75 and 0.9 s of lateness. The extra second in the minute after a cut brings it down to between 0.6 and 0.75 s, and the minute after a takeover has the same extra second.

**Not fixed.** A follower that has long heard over f more areas than the leader should claim before the leader's 2 s are over. That was not tried, since a change of this rule needs a long run of the simulation.

**Test.** `test_a_leader_that_is_cut_off_from_late_areas_is_replaced` in `tests/protocol/test_after_a_cut.py`.
