# OU13: Mvar without MW is not watched

**It is fixed.** A terminal is known by its MW or its Mvar. `tests/phasor/test_assumptions.py` shows it. The rest of this page is its history.

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A table's Mvar that has no MW beside it, as a compensator's, is left out with a warning.

**Cause.** A terminal is known by its MW.

**Fix.** It is open. A terminal would need to be usable with either.

**Tests.** `test_ou13_` in `tests/known/test_inputs.py`.
