# JE7: a mode with no damping was certified as forced

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** A mode that slid to about 0%, or that already rang when a recording opened, was published as `forced`. The runbook then says that more damping will not stop it.

**Cause.** `_kind` calls any sharp, level swing forced for want of other evidence.

**Fix.** It is open.

**Tried, and undone.** Commit d05d5fea published such a swing as forced only if its phases travelled. On new seeds, none of 22 undamped modes was then called forced, for 10, but only 11 of 22 tones were, for 19.
That caused [VD1](vd1-tone-turns-poorly-damped.md), which is worse, as tones are far commoner. Before it is tried again, events and alarms must treat a swing that is withheld as `forced_or_undamped` as they treat a tone.
[Steadiness of size or of frequency](../shared-errors.md#evidence-that-a-swing-is-forced) does not tell the two apart.

**Test.** `test_je7_*` in `tests/known/test_damping.py`.
