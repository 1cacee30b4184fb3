# AD17: a small island's notice came and went

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** An island of up to f areas lacked its `split` notice in about one window of eight.

**Cause.** Each window was judged alone, and an island's change can match the grid's by chance.

**Fix.** The solver's memory has a count for each area that is off the grid's frequency. It rises by how far the area strays beyond twice what noise explains, and falls by 1 when it follows. From 3 up, the area is an island. On 20 made-up runs, 19 of them new, two areas had their notice in 792 windows of 800, where it had been 683.

Before an island has strayed clearly, nothing tells it from a wrong clock, so the test allows for its first three windows.

Counting every stray was tried first, and kept a false notice up for six windows more.

**Still open.** Wrong clocks can get an unconfirmed notice, as before: in 4 windows of 800 from noise, and in 9 of 20 on `bench accuracy --case damped/bad_links/40/9361028`, where one such area strays a little through a disturbance. A stricter test has not been tried against true islands. The test of that is in `tests/known/test_admitted_estimates.py`.

**Test.** `test_ad17_*` in `tests/estimator/test_under_attack.py`.

**Cost.** The memory has one more field, which 0.5.0 ignores.
