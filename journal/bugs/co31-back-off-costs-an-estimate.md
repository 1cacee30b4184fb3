# CO31: the back-off of CO20 put off a takeover that could still save an estimate

**Found by** the model that tested the last fixes to coordination.

**How it showed.** Within a minute of two changes of leader, a leader was cut from the ledger while over f areas were slow. The window was refused after 4.5 s, where it used to get an estimate at 3 s. It was never released.

**Cause.** With over f reports missing, a takeover is due just after the last call for them, and the back-off began there.

**Fix.** A leader whose beats say that it reaches no area or no ledger is not spared. To begin the back-off at 3 s was tried first, and failed CO20's test.

**Test.** `test_co31_*` in `tests/protocol/test_overload.py`.

**Cost.** A starved leader whose read of the ledger times out is not spared either. CO20's gain was not measured again.
