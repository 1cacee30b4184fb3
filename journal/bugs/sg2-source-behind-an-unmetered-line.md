# SG2: a neighbour is named if the source does not meter its lines

**Found by** tracing the wrong names that the fix of [SG1](sg1-energy-counted-at-each-station.md) left.

**How it shows.** In a small fleet, many areas have one or two PMUs, which meter only one of their lines. In 4 of 140 such fleets without `lines`, and 3 with them, another area was named. One was corroborated.
If the source's area is silent too, 25 and 6 of the 140 name another. These trials give the rule every area's flows, and the whole estimator is warier.

**Cause.** In all five fleets, the source's own meters showed under a quarter of the largest flow. A neighbour that passes its energy on then looks like the place where energy enters the metered grid, or like a plant that supplies it.
`lines` cannot describe a line that no terminal meters.

**Tried.** Nobody is named if more comes out of another area, by its neighbours' readings of the lines that it does not meter. That ended one wrong name in 140 and cost one right one, so it was not kept.
It cannot help without `lines`.

**No fix is possible from the samples.** Take an area whose metered lines all carry energy out, in these two grids.

1. Its own plant, which has no PMU, forces the swing.
2. A neighbour's plant forces it, behind a short line that has no PMU at either end.

The two can be one grid, with the border drawn on the other side of that plant. Every sample and every setting is then the same. A rule that names nobody in the second names nobody in the first, which is the usual case: most PMUs meter lines and not plants. The sum of all an area's flows would be the same in both too. Only a list of the unmetered lines could tell them apart, and a description that lacks one would be read as today.

**Test.** `test_sg2_*` in `tests/known/test_swings.py`.
