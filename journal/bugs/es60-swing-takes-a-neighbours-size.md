# ES60: a swing is given the size of a larger one at another sensor

**Found by** the model that traced [AD15](ad15-swings-named-late.md).

**How it shows.** One sensor swings by 60 mHz at 0.50 Hz, and another in the same area by 20 mHz at 0.62 Hz. The second swing is reported at 38 to 39 mHz. The error is on the alarming side.

**Cause.** A swing's size is that of its loudest sensor over the last three cycles. So short a filter also hears two thirds of the larger swing, in the other sensor.

**Fix.** Once all swings are found, one that has a clearer neighbour in another signal is fitted together with that neighbour (`amplitudes_beside`). Each signal keeps the smaller of its two readings, but for the signal in which the swing was found.
So a swing is never reported under its size there.

On 30 seeds with frequencies a fifth to a third apart, the largest reported size fell from 1.82 times the truth to 1.04. A tenth to a fifth apart, it fell from 2.59 to 1.05. The least was 0.75, for 0.79, while the swing was young.

**Tried.** Choosing the neighbour by its size in mHz failed for close swings, as the smaller one is then read as large as its neighbour.

**Test.** `test_it_has_its_own_size_*` and the one after it, in `tests/estimator/detection/test_detection.py`.

**Cost.** One small solve for each such swing. Two close swings in one signal still beat in each other's size.
