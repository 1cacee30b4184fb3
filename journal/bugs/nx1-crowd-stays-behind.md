# NX1: a gateway's crowd stays behind after a cut

**Found by** a model that ran 1,000 areas on separate machines. After a cut of 30 to 60 s, 1,000 or more clients got `overdue` and `late` for minutes.

**Cause.** Each record was decoded, packed and written for each client apart, hardly faster than new ones come. All took equal turns, so nobody finished.
Two bounds made it worse. A gateway that got a backlog from the ledger wrote all of it to each connected client at once, and dropped those that had 256 KiB waiting. And 1,000 clients that each waited for one record passed the bound of 16 MiB for all. Every dropped client came back with a new handshake. And any number of streams could open in one turn of the event loop, ahead of a new record.

**Fix.** `gateway/backlog.py` prepares each record once for each kind of client, and gives the next turn to the nearest. A client whose link has not taken the last record now catches up in the same way, so each has at most one write waiting. [The stream's page](../stream-to-clients.md#a-crowd-that-resumes) has the figures.

**Test.** `test_nx1_*` in `tests/gateway/api/test_catching_up.py`. `bench crowd` shows the delay.
