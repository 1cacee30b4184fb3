# JE7: a mode with no damping was certified as forced

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** A mode that slid to about 0%, or that already rang when a recording opened, was published as `forced`. The runbook then says that more damping will not stop it.

**Cause.** `_kind` called any sharp, level swing forced for want of other evidence.

**Fix.** Such a swing is still remembered as a tone, but is published as forced only if its phases travel. Otherwise it is withheld as `forced_or_undamped`. On new seeds, none of 22 undamped modes was called forced, for 10.

**Still open.** The limit on the quadrature is 0.19, and the modes of real grids can reach 0.29. An undamped one of those would still be called forced. No recording has shown that. A withheld swing also has no figure, so it is an emergency only once it is large.

**Test.** `test_one_whose_phases_stand_*` in `tests/estimator/test_kind.py`, and `test_an_undamped_mode_*` in `test_stories.py`. Nine older tests asked that a level, standing swing be called forced, which is the bug. They now ask that it has no kind. `test_je7_*` in `tests/known/test_damping.py` shows what is open.

**Tried.** [Steadiness of size or of frequency](../shared-errors.md#evidence-that-a-swing-is-forced) does not tell the two apart.

**Cost.** Of 22 simulated tones, 11 are called forced, for 19. The others alarm just as soon.
