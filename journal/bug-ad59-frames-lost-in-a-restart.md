# AD59: frames that come while an area restarts are never stored

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** An area that is killed leaves a gap of about 3.5 s in its samples. The gap is never acknowledged.

**Cause.** PMUs do not send a frame again, and nothing else receives the area's streams.

**Open.** No fix has been tried.

**Test.** `test_ad59_*` in `tests/known/test_admitted_up.py`, which is expected to fail.
