# UP4: the drill can report a false breach of P3 for an estimate that was rightly marked late

**Found by** the model that made the [final check](../final-check.md). It was seen once, and failed `drill upgrade` from 0.5.0.

**How it shows.** A gateway that had just been upgraded began to serve 3.13 s after a window's end. The drill's client resumed at 3.76 s, and got that window's estimate as `late` at 3.82 s. The drill said that it was not late. Nothing stale was served.

**Cause.** By the code, the gateway had called the window overdue at 3.5 s, before any client was connected. The drill accepts `late` only after 4 s, or after an `overdue` that its own client heard. That rule is the same in 0.5.0.

**Fix.** The drill also accepts `late` on a connection that first spoke over 3.5 s after the window's end. On any earlier connection it still demands the `overdue`.

**Test.** Two cases in `tests/drill/test_history.py`, on each side of that moment.
