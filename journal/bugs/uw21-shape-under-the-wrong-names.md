# UW21: a report gives an old shape to today's areas

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** After one area was removed and another added, every bar of an earlier report moved on by one area. Two areas were put on the wrong side of the mode.

**Cause.** `fitted_shape` in `gateway/report/material.py` reads a record's shape by today's areas, if their count is the same.

**Fix.** A shape is read by the areas that its own record lists.

**Test.** `test_uw21_*` in `tests/gateway/report/test_reports_of_the_past.py`.
