# ES63: clocks whose error changes give a confirmed split

**Found by** the model that tested the last fixes to detection. It is a hole in the fix of AL30, and the code before that fix has it too.

**How it shows.** Of ten areas (f = 1), two that share a clock start to read 30 mHz high. The error then eases off with a time constant of 120 s, or falls to 18 mHz after 24 s. A confirmed `split` emergency rises.
A constant error gives only an unconfirmed alert.

**Cause.** `split.count_strays` confirms an area within 40 mHz of the grid once it has strayed in nine more windows than it followed. One step strays for six. A second step, or an error that keeps changing, strays for longer.

**Tried.** Six of 40 areas were 30 mHz off, in 20 runs of 160 s for each cell. The true island has a wander of its own, of 2.3 mHz rms. Each cell counts the runs with a confirmed notice.

| Rule | Error that eases off | Two steps | True island, and its median delay |
|---|---|---|---|
| As now | 20 | 20 | 20, after 58 s |
| 15 windows in place of 9 | 20 | 0 | 17, after 96 s |
| 21 windows | 20 | 0 | 15, after 125 s |
| Strays under 3 mHz do not count | 0 | 0 | 3 |

Each rule that spares these clocks loses true islands, and a missed emergency is worse than a false one. So none was kept.

**Open.** An island whose frequency drifts back toward the grid's, on a calm grid, gives the same means as a clock that eases off. Undoing the fix of AL30 would only add the constant errors to those that are confirmed.
That fix does keep the false notice of two steps confirmed for longer: for 42 windows or more, against 28.

**Test.** `test_es63_*` in `tests/known/test_admitted_estimates.py`.

## In 0.7.0

[The frames' arrivals](../clocks-and-islands.md) tell such a clock from an island. Where they cannot, **no fix is possible:** a wrong clock can give an island's very phasors.
[That file](../clocks-and-islands.md#what-cannot-be-known) has the test, and measures what remains.
