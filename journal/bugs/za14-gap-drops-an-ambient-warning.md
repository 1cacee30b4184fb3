# ZA14: after a gap in the samples, a fallen mode loses its ambient warning

**Fixed.** `Falls` remembers a fall until the mode reads as safe, or until 75 records in a row have listed only other modes. Records that list nothing do not count. The test is `test_za14_*` in `tests/estimator/test_ambient_falls.py`.

**Found by** the model that tested the answers and connectors. It is what is left of [JE48](je48-ambient-warning-flickers.md). It is **open**, and no fix has been tried.

**How it shows.** A mode had sunk to 1.5% and was warned of, when all areas lost 30 or 90 s of samples. In 5 of 6 runs, one to seven later ambient records listed it with no warning. Its alarm stayed up. With no gap, the warning stayed.

**Cause.** `Falls.follow` in `estimator/ambient_falls.py` remembers only the modes that the newest record lists.

**Test.** `test_za14_*` in `tests/known/test_swings_told.py`.
