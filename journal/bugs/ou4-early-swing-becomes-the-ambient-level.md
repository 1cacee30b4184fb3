# OU4: a swing that starts early in a recording becomes the ambient level

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A swing of 98 MW, or of 5% of voltage, that started 5 to 18 s into a recording was `quiet` for up to 11 windows. A new live signal had the same fault.

**Cause.** A new power or voltage starts from a level of six times its spectrum's floor. A steady swing cannot lift that floor, but its start does, by a part of its own size.

**Fix.** A signal's first four floors are also measured in each half of their span. Only one half holds the start. Where the whole is over three times the calmer half, that half's floor is taken.

**Test.** `test_ou4_` in `tests/estimator/test_bands.py`.

**Rejected.** Doing so for every floor. Beside a load that switches, the steps are part of the ambient level, and later floors are averaged anyway.

**Cost.** Two short spectra of each power and voltage, four times.
