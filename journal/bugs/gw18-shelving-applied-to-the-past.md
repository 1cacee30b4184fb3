# GW18: shelving was applied to the past

**Found by** the model that reviewed the gateway's code.

**How it showed.** After a band was put back, a gateway that started raised alarms for what had been shelved. A gateway that was
behind dropped the alarm of a swing that came before the shelving.

**Cause.** A shelving had an end but no start, and its entry in the log did not say how far the records had been judged.

**Fix.** It counts from 4 s before it was asked for, and its entry has the judged sequence.

A shelving also expired all others by its own stamp, so one from a clock that was a day ahead erased them. Stamps now expire
nothing in the book.

**Test.** The last three tests of `tests/gateway/alarms/test_shelving.py`.

**Cost.** A shelved area has a new field, `at`.
