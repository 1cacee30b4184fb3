# SP2: an alarm goes on blaming one PMU after other areas report its swing

**Fixed.** The test is `test_sp2_` in `tests/alarms/test_right_alarms.py`.

**Found by** a model that checked the product as a user.

**How it showed.** Among four areas, one witness confirms. A forcing's alarm rose on the first of three, and said for all its 148 s that a faulty PMU there could be the cause.

**Cause.** Further witnesses were no reason for an update. The second now is.
