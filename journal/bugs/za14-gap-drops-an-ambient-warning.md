# ZA14: after a gap in the samples, a fallen mode loses its ambient warning

**Fixed.** `Falls` remembers a fall until the mode reads as safe, or until 75 records in a row have listed only other modes. Records that list nothing do not count.

**Found by** the model that tested the answers and connectors. It is what is left of [JE48](je48-ambient-warning-flickers.md).

**How it showed.** A mode had sunk to 1.5% and was warned of, when all areas lost 30 or 90 s of samples. In 5 of 6 runs, one to seven later ambient records listed it with no warning. Its alarm stayed up. With no gap, the warning stayed.

**Cause.** `Falls.follow` in `estimator/ambient_falls.py` remembered only the modes that the newest record listed.

**Test.** `test_za14_a_fall_is_remembered_across_records_that_do_not_list_its_mode` in `tests/estimator/ambient/test_falls.py`.
