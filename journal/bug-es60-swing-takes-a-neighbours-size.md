# ES60: a swing is given the size of a larger one at another sensor

**Found by** the model that traced [AD15](bug-ad15-swings-named-late.md).

**How it shows.** One sensor swings by 60 mHz at 0.50 Hz, and another in the same area by 20 mHz at 0.62 Hz. The second swing is reported at 38 to 39 mHz. The error is on the alarming side.

**Cause.** A swing's size is that of its loudest sensor over the last three cycles. So short a filter also hears two thirds of the larger swing, in the other sensor.

**Open.** No fix has been tried. Leaving out the sensors that hold the larger swing would be unsafe, as this one may be largest there too. The two must be fitted together.

**Test.** `test_es60_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
