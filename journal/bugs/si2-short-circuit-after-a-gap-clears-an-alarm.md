# SI2: a short circuit just after a gap clears the alarm of a swing that goes on

**It is fixed.** It broke promise 50, and was a false all-clear like [UW1](uw1-wb1-cleared-after-a-gap.md).

**Found by** a model that read the alarms' log of [a simulation](../simulation.md). The checker did not notice it.

**How it showed.** A plant forced four areas at 0.41 Hz and 30 mHz, from 40 s to 240 s. All frames were lost from 70 s to 105 s, and a short circuit came at 115 s. The alarm was `cleared` at 122 s, and a new one rose at 132 s.

**Cause.** The hold of 30 s ran out in the gap. Three windows then sufficed to clear the alarm, and the ringdown hid the forced swing from those. It was not tried on 0.8.0.

**Fix.** The hold counts only windows that saw the grid, so a gap uses none of it up. After a gap, an alarm whose swing has really gone clears up to 24 s later than it did.

**Why the checker missed it.** It asked whether the records still showed the swing. It now asks the simulated grid.

**Test.** `test_a_forced_swing_keeps_its_alarm_through_a_gap_and_a_short_circuit` in `tests/simulation/test_seeds.py`.
