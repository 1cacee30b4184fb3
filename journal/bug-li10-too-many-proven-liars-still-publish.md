# LI10: more than f proven liars set the damping

**Found by** the model that tested lying areas.

**How it shows.** A record that excludes more than f areas as proven liars can still publish their damping. Five honest areas read 2%, twelve excluded ones say 9%, and the record gives 9%.

**Cause.** `conclude` in `estimator/solve.py` never compares the number of proven liars with f, and excluded areas' votes count.

**Open.** No fix has been tried.

**Test.** `test_li10_*` in `tests/known/test_liars.py`, which is expected to fail.
