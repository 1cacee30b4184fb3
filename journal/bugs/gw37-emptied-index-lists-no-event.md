# GW37: an index that was emptied during a request listed no event

**Found by** the model that fixed the alarms, as one failure of a test under load.

**How it showed.** After `history.sqlite` had been damaged, `/v1/events` once answered 200 with an empty list.

**Cause.** A request checked that the index had caught up, and read it in a later step. The index can be emptied in between. That is the only way to an empty list that reading the code showed, but the first failure was not reproduced, so it is not proven to be its cause.

**Fix.** The read itself checks how far the index has come, and answers 503.

**Test.** `test_an_index_that_is_emptied_during_a_request_does_not_say_that_there_is_no_event` in `tests/gateway/api/test_events.py`.

**Cost.** None.
