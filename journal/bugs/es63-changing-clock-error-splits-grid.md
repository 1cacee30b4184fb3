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

## A further attempt

A clock that is being put right moves only toward the grid. So a rule counted only the strays that lead away from it. Each cell counts the runs of 30 with a confirmed notice within 110 s, with 6 of 40 areas off and no arrivals.

| Rule | Error that eases off | Two steps | Island that wanders | Island that wanders and eases back |
|---|---|---|---|---|
| All strays count, from 6 | 30 | 30 | 30 | not run |
| Only those away from the grid, from 6 | 0 | 0 | 21 | 5 |
| The same, from 9 | 0 | 0 | 17 | 0 |

An island's own frequency control brings it back in just that way, so the rule was not kept.

The trial also showed that the two steps need not be close. A step of 12 mHz was confirmed in all 30 runs when it came 60 s after the first, and when the clocks had always been wrong. A step strays while it crosses both stretches, and only the first step's early windows go uncounted.
