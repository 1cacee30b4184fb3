# UP1: the upgrade drill reported a false breach of P4

**Found by** the model that fixed the ledger. The model that measured the fixes' costs found the cause.

**How it showed.** `drill upgrade --old` from 0.5.0 failed in 2 runs of 2, with 6.3% against an honest 4.7%. The truth was 6.7%.

**Cause.** Areas that still ran 0.5.0 repeated votes of up to 6.4 s, as that release does. Since the fix of AD10, the drill's reference fitted them afresh.

**Fix.** The upgrade drill's reference repeats the votes that the areas' marks say were repeated, as it did in 0.5.0. Every other drill keeps the fresh fit.

**Test.** The last check of `test_the_reference_takes_a_draft_that_fits_the_new_samples_and_no_older_fit` in `tests/drill/test_drill.py`.

**Cost.** While areas of 0.5.0 vote, AD10 still applies to them, and this drill does not show it.
