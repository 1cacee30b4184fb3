# SO1: a faint mode just under 3% is only `oscillating`

**Found by** the trap `between_2_and_3`, in which a regional mode of 2 to 3% rings in a few of 100 areas, beside the grid's own modes. On seeds 7 and 8, 23 of 48 dangerous windows list it with no warning, where 0.8.0 has 5. A further 7 do not list it, where 0.8.0 has 5.

**Cause.** It came with [the odds of a swing](../swing-odds.md). In the grid that was traced, a mode of 2.9% rang at 5 to 9 mHz, in five areas or fewer. That is too few to list it as withheld, so only a notice can warn. The areas' log odds reached 1.8 in its first ringdown, and a warning among 100 areas needs 4.8. Release 0.8.0 called it `poorly_damped` by the area's own fit and the envelope.

**Not tried.** The network could be given the area's fitted damping, and be fitted to more faint modes near 3%.

**Test.** `tests/known/test_faint_modes.py`. Release 0.8.0 gives the warning there.
