# UP4: the drill can report a false breach of P3 for an estimate that was rightly marked late

**Found by** the model that made the [final check](../final-check.md). It was seen once, and failed `drill upgrade` from 0.5.0.

**How it shows.** A gateway that had just been upgraded began to serve 3.13 s after a window's end. The drill's client resumed at 3.76 s, and got that window's estimate as `late` at 3.82 s. The drill said that it was not late. Nothing stale was served.

**Cause.** By the code, the gateway had called the window overdue at 3.5 s, before any client was connected. The drill accepts `late` only after 4 s, or after an `overdue` that its own client heard. That rule is the same in 0.5.0.

**No fix has been tried.** The rule would have to allow `late` from 3.5 s for a client that connected after that moment. That loosens a fault test's check, and was found too late for a second model to check it.

**Test.** `test_up4_*` in `tests/known/test_tools_and_links.py`, which is expected to fail.
