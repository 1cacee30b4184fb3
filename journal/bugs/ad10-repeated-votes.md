# AD10 and LT30: repeated votes differed from a fresh fit, and the drill's reference hid it

**Found by** a model that read the docs, the journal and the loosened tests.

**How it showed.** In a cluster of 16 or more, an area fitted one window in four, and repeated its votes in between. It was reproduced on 24 ringdowns of 20 areas, two thirds of them with a fall in damping.

| An area votes from | Modes | Over a point from a fresh fit's | Withheld by a fresh fit |
|---|---|---|---|
| a fresh fit after the close | 693 | | |
| a fit up to 6.4 s old, as in 0.5.0 | 695 | 9 | 28 |
| a fit 0.4 s ahead of the close, as now | 681 | 1 | 14 |

**Cause.** An old fit stood if it forecast the area's mean frequency. A faint mode can change a great deal before that forecast fails. The drill's reference for P4 repeated the same old fits.

**Fix.** No area repeats an earlier window's votes. The drill's reference takes no fit older than 0.4 s. `audit` still recomputes the repeated votes of old records.

**Kept.** The fit ahead of the close is a part of the estimator, and so of P4's reference. Without it, every fit would add to the delay.

**Rejected.** Repeating only precise, healthy votes would keep the very votes that hide a fall (ES1).

**Test.** `test_an_area_votes_as_a_fresh_fit_of_each_window_does`, and the test of the reference in `tests/drill/test_drill.py`.

**Cost.** An area fits every window of a ringdown. [turns.md](../turns.md) measured that as a fifth of `analyze`'s speed. An area that is over 1 s late now has no vote out of its turn,
so a machine with too few cores refuses more windows as `overloaded`.
