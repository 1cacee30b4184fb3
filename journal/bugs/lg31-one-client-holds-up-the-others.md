# LG31: one stream's start held up all the others

**Found by** the model that fixed the ledger, from a lead of a reviewer's.

**How it showed.** A client asked for a stream from a sealed window while no store answered. Every later client of that gateway that named a window then got heartbeats, but no record, until the stores returned.

**Cause.** `Feed.place_before` held one lock while it tried the read again and again, and took that lock even when it needed no read.

**Fix.** A window that is in memory or still to come needs no lock. The clients of one window share a read, at most four such reads run at once, and each gives up its place after one try.

**Test.** `test_a_client_that_waits_for_the_stores_holds_up_no_other` in `tests/gateway/test_lost_records.py`.

**Cost.** None.
