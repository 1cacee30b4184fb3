# With standbys, nearly every window was revised

**Found by** the model that ran 1,000 areas with standbys on separate machines.

**How it showed.** With no fault and no area silent, nearly every window had two or three revisions.

**Cause.** A primary and its standby learn their own ambient levels, and so differ on which healthy swings stand out. Each such difference was listed in a new version.

**Fix.** If the half with the vote had every sample, and the record has a notice, such differences cause no revision. [The design's page](../who-waits-for-whom.md#why-windows-were-revised) has the options, the figures and the price.

**Test.** `test_a_second_opinion_*` in `tests/protocol/test_pairs.py`.
