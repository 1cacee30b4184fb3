# SO1: a faint mode just under 3% is only `oscillating`

**Found by** the trap `between_2_and_3`, in which a regional mode of 2 to 3% rings in a few of 100 areas. On seeds 7 and 8, 23 of 48 dangerous windows listed it with no warning, where 0.8.0 has 5. A further 7 do not list it, where 0.8.0 has 5.

**Cause and fix.** [The odds](../swing-odds.md#faint-modes-near-3-so1) could not be sure of so faint a mode. They were taught such modes, and the area's own fit now warns too. It is **partly fixed**: 11 of those 48 windows still have no warning.

**What is left.** Those 11 were not traced. One difference from 0.8.0 is that its warning stood for 30 s, unless the swing halved. A warning by the fit now stands for only a cycle, unless the fit or the odds renew it. Letting it stand was not tried.

**Test.** `tests/estimator/test_faint_modes.py`. On eight further seeds of that case, this release and 0.8.0 both give no warning in the same two.
