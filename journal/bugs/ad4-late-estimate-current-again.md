# AD4: a revision or a restart made a late estimate current again

**Found by** the model that read the manual and the loosened tests (also LT23).

**How it showed.** Once a revision added a notice to a late estimate, `latest` went from 503 to 200, the C37.118 output called it valid, and `Late-Age` was gone. A restart also lost `Late-Age`.

**Cause.** Only version 1 could be late, each output had its own test of "current", and the ages were kept only in memory.

**Fix.** `Deadlines.is_current` is the one test, for gateways and for `follow`. It covers every version, and the ambient series. `/healthz` asks it too.

The ages are stored in `history.sqlite`. They had been dropped because a wrong clock marked timely estimates for good. Now a mark is taken back when the clock is corrected, and it only labels history: it never decides what is current.

A stream still sends an old revision as `record`. Its version says that it is one, and clients rely on `late` meaning version 1.

**Test.** The first three tests of `tests/gateway/test_current.py`.

**Cost.** `history.sqlite` has one more table. A refit of a window that was overdue is never served as current.
