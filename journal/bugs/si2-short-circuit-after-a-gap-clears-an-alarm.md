# SI2: a short circuit just after a gap clears the alarm of a swing that goes on

**It is open.** It breaks promise 50, and is a false all-clear like [UW1](uw1-wb1-cleared-after-a-gap.md).

**Found by** a model that read the alarms' log of [a simulation](../simulation.md). The checker did not notice it.

**How it showed.** A plant forced four areas at 0.41 Hz and 30 mHz, from 40 s to 240 s. All frames were lost from 70 s to 105 s, and a short circuit came at 115 s. The alarm was `cleared` at 122 s, and a new one rose at 132 s.

**Likely cause.** The hold ran out in the gap. In a like run, the ringdown hid the forced swing from the notices of 120 to 124 s, so those windows would count as the grid without it. That was not traced in the rules, and it was not tried on 0.8.0.

**Why the checker missed it.** `cleared_on_evidence` asks whether the records still show the swing. It should ask the simulated grid.

**Test.** `test_a_forced_swing_keeps_its_alarm_through_a_gap_and_a_short_circuit` in `tests/simulation/test_seeds.py`.
