# PC14: a client that left at once put a traceback in the log

**Found by** the model that checked clients' requests against every promise.

**How it showed.** `ValueError: negative file descriptor`, 24 times in one run.

**Cause.** The stream set an option on a socket that uvloop had closed.

**Fix.** `drop_if_undelivered` leaves a closing connection alone, and the other option is set before the handler first waits.

**Test.** `test_a_closed_connection_is_given_no_time_limit` in `tests/gateway/api/test_bounds.py`.

**Cost.** None.
