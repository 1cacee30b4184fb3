# CN2: the console draws an outage as measured

**Found by** the model that tried the console as an operator would.

**How it shows.** After the cluster has been stopped for 10 s, the strip of the last five minutes shows those windows as measured.

**Cause.** Revisions replace the `missed_deadline` versions, and only a late version 1 is marked as late.

**Fix.** A trend's row remembers that the version it replaced was blind, whatever the reason, and `/v1/trend` lists such a window under `late`. It is worked out from the ledger, so a gateway that starts later shows the same.

**Test.** `test_cn2_*` in `tests/gateway/console/test_screens.py`.

**Cost.** Rows have two more fields, `is_blind` and `is_filled_in`.
