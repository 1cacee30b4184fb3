# UW3: an early forcing makes a healthy mode read as 2.3%

**Found by** the model that made trials as a reliability engineer would.

**How it showed.** After a forcing in the third minute, a mode of 6.4% was certified as 2.3% (1.3 to 4.2), with several times its size.

**Cause.** As in [UW2](uw2-forcing-draws-modes-to-it.md), the forcing became the level of the load noise, which then took minutes to sink. Levelling shrank the calm after it, and swelled the little calm before it.

**Fix.** It is UW2's, at the same cost, and the first case passes. On 10 new early forcings, records that warned of a healthy mode fell from 78 to 6, and misleading figures from 16 to 2 of 512. What remains is listed under UW2.

**Test.** `test_uw3_*` in `tests/estimator/ambient/test_forcing.py`.
