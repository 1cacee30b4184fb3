# LI11: the lists of areas are wrong

**Found by** the model that tested lying areas.

**How it showed.** A revision can leave out a late area's unwatched sensors, and an area that had no time to fit is listed as contributing.

**Cause.** `_next_version` in `protocol/revisions.py` left the unwatched counts as they were. A record had no way to say that an area had watched for swings, but made no fit.

**Fix.** A late area that joins `contributing` brings its count. The new field `unfitted_areas` names the areas that had no time to fit, and so gave the modes no vote.
At first a late area did not join that list when it joined `contributing`. Now it does.

**Tests.** The last three in `tests/protocol/test_revisions.py`.

**Rejected.** Listing such an area as `silent`, as the first test of this bug asked. It has watched its sensors, and its swings are in the notices. The alarms read `silent` as unseen, so a busy monitor would have said that most of the grid is unseen.

That first test therefore still fails: it asks that such an area be missing from `contributing`. That list is of the areas that took part, and every area must be in one of the three lists that clients of 0.5.0 know.

**Cost.** A record has one more field.
