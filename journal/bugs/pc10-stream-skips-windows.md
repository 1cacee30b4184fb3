# PC10: a gateway that started without the ledger skipped windows

**Found by** the model that checked clients' requests against every promise.

**How it showed.** In 14 of 14 such starts, a new client's stream jumped to the ledger's head. The records of the windows that it had been told were overdue never came.

**Cause.** A client with no position got whatever came next, and the feed began at the head that it found.

**Fix.** Such a client is held until the ledger answers, and is then placed before the record of the first window that it was told of. Clients of one window share one read.

**Test.** `test_a_client_of_a_gateway_that_started_cut_off_misses_no_record` in `tests/gateway/test_current.py`.

**Cost.** None was seen.
