# PC13: a mode is published between two true ones

**Found by** the model that checked clients' requests against every promise.

**How it shows.** At 400 areas, 5 of 2,245 natural modes misled, such as 2.1% at 0.647 Hz between modes of 5.8% at 0.569 and 0.682 Hz. With 12 areas, `forced` certifies 4.4% and 5.1% at 0.50 Hz, between true modes at 0.446 and 0.617 Hz. On outside grids, about 5 readings in 100 are wrong (AD13, AD20).

**Cause.** It has not been traced. It is likely that a short span cannot separate close modes, and all areas share that error, so no vote shows it.

**Fixed in part.** The case of 12 areas was a sideband of the louder mode, which the forcing's end had rung again. The rule of [CO14](co14-second-disturbance-gives-wrong-modes.md) withholds it. Its rule for very rough modes that most areas lack removes some blends too.

**Still open: a real attempt failed.** The case of 400 areas was not run again. The outside grids still have wrong readings, as [the table](../estimates-after-the-second-fixes.md) shows. There all areas agree on a blend, so nothing in the votes shows it.

**Tried.** In a replay of 26,590 published modes with 69 wrong ones, the signs of a blend were weak. A rival peak within 0.04 Hz marked 760 modes, of which 8 were wrong and 126 answerable.
With an error over 1.5 points as well, it marked 92, with 3 wrong. Votes that lie 0.015 Hz from their peak in the median marked 16 inter-area modes, of which 2 were wrong and 2 answerable. None was kept.

**Test.** `tests/estimator/test_stories.py`. `test_pc13_*` in `tests/known/test_estimates.py` has a case that remains.

## In release 0.7.0

The remaining case on our simulator passes, and is an ordinary test: see [the table of rules](../withholding-rules.md#roughness). On the outside grids a few readings in 100 are still wrong, and the open test is a blend after two faults.

Two modes that were read apart no longer blur into a third as they fade, since a fading track now reaches 0.1 Hz. Modes that were never read apart still can. [The areas' ambient modes](../known-tones-and-modes.md#its-own-ambient-modes) were built as a prior to part them, and failed: they overlap there too.

## After release 0.7.0

It is still open. [Rival fits in each area](../shared-errors.md#rival-fits-in-each-area) were tried. One more pole and a later start withheld 31 of the outside cases' 37 window readings. Only one of the 37 is wrong, so the next attempt first needs many more outside cases.

83 more brakes and trips were then simulated with ANDES and TOPS. With the 8 old ones, 5 of 819 readings were wrong. [The rules for CO14 and JE1](../shared-errors.md#withholding-the-figure-and-keeping-the-alarm) leave 2 of 597, which is too few to tell from chance.
They also withhold one of the two wrong readings of `test_pc13_*`. **The bug is open:** a blend that reads the same from its first window contradicts nothing.

## A third pass

On 32 new brakes from ANDES and TOPS, 3 of 225 readings are wrong, for 4 of 339 with 0.7.0's rules on the same reports. [Stray votes and further peaks beside a mode](../shared-errors.md#a-doubt-that-was-forgotten) mark a third to a half of the wrong readings on our simulator, but cost 5 to 10% of the core's answers, so neither was kept. **The bug is open.**

## After release 0.9.0

A figure that lies over 0.025 Hz from a sharper reading of its mode is now withheld, and so is [a first estimate between the last ringdown's modes](nr4-first-estimate-between-two-modes.md). [Other signs of a blend](../fourth-fitting.md#blends) failed again. **The bug is open.**
