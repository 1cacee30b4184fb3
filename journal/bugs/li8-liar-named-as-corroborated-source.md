# LI8: a liar was named as a corroborated source

**Found by** the model that tested lying areas.

**How it showed.** Two lying neighbours of the source denied its flows, and one of them was named as the corroborated source.

**Cause.** An area that two far ends contradict is set aside, and its readings of the liars' lines went with it.

**Fix.** A source is not corroborated if a neighbour was set aside, is unheard, or is left out by the limit of 64 areas. The liar can still be named, uncorroborated, as `docs/sources.md` allows. That case cannot be told from an honest source beside one liar who claims to feed it and another area.

**Test.** `test_li8_*` in `tests/estimator/test_under_attack.py`.

**Cost.** A true source beside a contradicted liar is no longer corroborated.
