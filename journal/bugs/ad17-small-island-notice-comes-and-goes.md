# AD17: a small island's notice came and went

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** An island of up to f areas lacked its `split` notice in about one window of eight.

**Cause.** Each window was judged alone, and an island's change can match the grid's by chance.

**Fix.** The solver's memory has a count for each area that is off the grid's frequency. It rises by how far the area strays beyond twice what noise explains, and falls by 1 when it follows. From 3 up, the area is an island. On 20 made-up runs, 19 of them new, two areas had their notice in 792 windows of 800, where it had been 683.

Before an island has strayed clearly, nothing tells it from a wrong clock, so the test allows for its first three windows.

Counting every stray was tried first, and kept a false notice up for six windows more.

**Fix of the false notices.** Within 40 mHz of the grid, where a clock can explain the offset, one window now tells an island only if it strays three times as far as the other areas, and by a tenth of the grid's own change.
The count there rises by only 1 in a window ([AL30](al30-new-clock-error-is-an-island.md)). On 30 made-up runs that were not tuned on, two clocks that were always wrong had a notice in none of 3,000 windows, for 29. On the runs that were tuned on, it was 3, for 29.
An island of two areas that is 30 mHz off has its notice in 2,351 windows, for 2,390.

This also restores the test of wrong clocks whose input had been changed (LT15).

**Still open.** A clock that starts to go wrong gets an unconfirmed notice for about 3 windows, where it was 12. Until its step has passed, its means are those of an island that has just formed.

**Test.** `test_ad17_*` in `tests/estimator/test_under_attack.py`, and `test_so_do_those_that_follow_*` in `test_notices.py`. `test_ad17_*` in `tests/known/test_admitted_estimates.py` has the step.

**Cost.** The memory has one more field, which 0.5.0 ignores.

## In 0.7.0

[The frames' arrivals](../clocks-and-islands.md) tell such a clock from an island. Where they cannot, **no fix is possible:** a wrong clock can give an island's very phasors.
[That file](../clocks-and-islands.md#what-cannot-be-known) has the test, and measures what remains.
