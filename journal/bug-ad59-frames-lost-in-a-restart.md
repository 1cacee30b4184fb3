# AD59: frames that come while an area restarts are never stored

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** An area that is killed leaves a gap of about 3.5 s in its samples. The gap is never acknowledged.

**Cause.** PMUs do not send a frame again, and nothing else receives the area's streams.

**Open.** No fix is possible with one receiver. C37.118 has no command that asks for past frames, so a frame that is sent while nothing listens is gone. A process that listened on the area's behalf would lose the same frames when *it* was killed, or its machine was. Only a second receiver on another machine would do, which needs a second connection to every PMU, and is a new feature. P5 holds, as the gap is never acknowledged.

**Test.** `test_ad59_*` in `tests/known/test_admitted_up.py`, which is expected to fail.
