# LI10: more than f proven liars set the damping

**Found by** the model that tested lying areas.

**How it showed.** Five honest areas read 2%. Twelve said 9% and sent malformed replies. The record excluded all twelve, and published 9%.

**Cause.** Nothing compared the number of proven liars with f, and their votes count.

**Fix.** If more than f areas with valid reports are proven to break the protocol in a window, its modes are withheld as `second_camp`. The notices stay. A camp that keeps to the protocol is still found only as `docs/method.md` says.

**Test.** `test_li10_*` in `tests/estimator/test_under_attack.py`.

**Cost.** With f of 0, one such area refuses the window.
