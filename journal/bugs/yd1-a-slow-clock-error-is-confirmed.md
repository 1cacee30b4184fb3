# YD1: one smooth clock error raises a false `split` emergency

**Found by** the model that tested the third fixes to damping and swings.

**How it showed.** Two of ten areas' clocks went wrong by 22 to 38 mHz, over 8 to 24 s. On 5 of 16 seeds that became a confirmed emergency, which it had not before.

**Cause.** A fix of JE22 confirmed an island after six windows of straying. An error that builds up strays for longer than a step.

**Fix.** That fix is undone, since a true island has its alert while it waits.

**Cost.** JE22 is as it was.

**Test.** `test_yd1_*` in `tests/estimator/area/test_clocks_and_islands.py`.
