# OU4: a swing that starts early in a recording becomes the ambient level

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** A swing of 98 MW, or of 5% of voltage, that started 5 to 18 s into a recording was `quiet` for up to 11 windows. A new live signal had the same fault.

**Cause.** A new power or voltage starts from a level of six times its spectrum's floor. A steady swing cannot lift that floor, but its start does, by a part of its own size.

**Fix.** A signal's first four floors are also measured in each half of their span. Only one half holds the start. Where the whole is over three times the calmer half, that half's floor is taken.

**Test.** `test_ou4_` in `tests/estimator/detection/test_bands.py`.

**Tried.** Without a margin for the filters that are longer than a half, the ambient motion of the ISO New England recording became a swing in a new area's first 10 s.

**Rejected.** Doing so for every floor. Beside a load that switches, the steps are part of the ambient level, and later floors are averaged anyway.

**Cost.** Two short spectra of each power and voltage, four times.

**Measured.** Of 112 swings of 20 or 98 MW and of 1 or 5%, from 0.25 to 3 Hz, that start 3 to 17 s in, 513 windows lacked the swing after two cycles and 4 s. Now 22 do, and 21 of those are of the smaller sizes at 0.25 Hz.
