# With standbys, nearly every window was revised

**Found by** the model that ran 1,000 areas with standbys on separate machines.

**How it showed.** With no fault and no area silent, nearly every window had two or three revisions.

**Cause.** A primary and its standby learn their own ambient levels, and so differ on which healthy swings stand out. Each such difference was listed in a new version.

**What was tried.** Leaving such differences out ended most revisions, but broke the promise that a swing which either half sees is listed. It was taken out. [The design's page](../who-waits-for-whom.md#why-windows-were-revised) has the options and the figures.

**Fix, in part.** The standbys' swings now share one revision. Most windows of a large cluster still get that one, which breaks no promise.

**Tests.** In `tests/protocol/test_pairs.py`, `test_what_only_the_other_half_sees_*` holds the promise, and `test_the_swings_of_resting_standbys_share_one_revision` the fix.
