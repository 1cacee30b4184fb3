# ST44: after a pause of the stores, stored samples are never acknowledged

**Found by** the model that tested the third set of fixes to the samples. The fix of [CO4](bug-co4-slow-uplink-never-catches-up.md) seems to have caused it.

**How it shows.** The stores of one server were paused for 80 s. Afterwards 48 s were missing from the area's acknowledged ranges for good, and no problem was reported. A pause of 110 s left 72 s out, and a disk that took 70 s over a sync left 12 s out. A pause of 20 s left none. The samples are stored and can be replayed, but the gap looks like an outage, and a replay would not notice their loss.

**Cause.** `Shipper._recent` keeps the claims of the last 40 answers, and one message sends them after a whole bunch of answers has been read. That was enough while only 20 batches were in flight. Now each round sends up to 20 more on a link that is up, and all of them are kept until they are answered. If more than 40 are answered at once, the first are pushed out before they are sent. `Ranges` no longer owes them, and they leave the spool.

**Open.** No fix was tried. Claims that have not been sent yet could be kept apart from those that are only repeated.

**Test.** `test_st44_*` in `tests/known/test_stores_and_tools.py`, which is expected to fail. Of 60 batches, it gets the last 40 acknowledged.
