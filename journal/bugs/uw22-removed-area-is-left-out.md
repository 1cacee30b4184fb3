# UW22, DR13: the API leaves out a removed area's samples

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** An event's source area was removed. Its package lacked that area, and `download` said "11 of 11 areas". The download of all areas left it out too, and its own routes answered 404, although `replay` still gave its samples.

**Cause.** `known_areas` in `gateway/api/routes.py`, `package` and `many_samples` go by today's areas.

**Fix.** It is open. Go by the areas that the stores and the span's records have. The test covers the package.

**Test.** `test_uw22_*` in `tests/known/test_events_reports.py`.
