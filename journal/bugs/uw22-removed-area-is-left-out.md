# UW22, DR13: the API leaves out a removed area's samples

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** An event's source area was removed. Its package lacked that area, and `download` said "11 of 11 areas". The download of all areas left it out too, and its own routes answered 404, although `replay` still gave its samples.

**Cause.** `known_areas` in `gateway/api/routes.py`, `package` and `many_samples` go by today's areas.

**Fix.** A package has the areas of its span's records as well as today's. The routes for samples, and the download of all areas, ask the stores which areas they keep. While the stores cannot answer, an area that is not in the cluster gets 503 there, and not 404. A removed area has only its number in a package, since its name and lines are not kept.

**Test.** `test_uw22_*` in `tests/gateway/report/test_reports_of_the_past.py`.
