# IN12: seconds of the day were read as dates

**Found by** the model that tried files as a user would make them.

**How it showed.** A table of 120 tags that began at 45,000 s was dated to 2023 and refused.

**Cause.** The form of the times was judged from 100 rows, which all had one time.

**Fix.** A guess of day numbers is checked against the step between distinct times in the first block of rows. Minutes and hours in a heading were mended with IN29.

**Test.** `test_in12_*` in `tests/offline/test_user_files.py`.

**Cost.** None was seen.
