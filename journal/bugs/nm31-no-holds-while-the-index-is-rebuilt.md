# NM31: after an upgrade, no event's samples were held for a time

**Found by** a model that compared the promises with those of earlier releases.

**How it showed.** It was read from the code. A gateway that reads all records again asked for no holds until it had finished, and that can take longer than samples are kept.

**Cause.** The holds came only from the index of events. The remedy was a step in the changelog, which one release left out.

**Fix.** Once the index has been unable to answer for a minute, a second tracker follows the last 1,000 records and all that come after, and the holds come from that. This also covers a new disk. An event that began earlier is held under a later id, for the part that this tracker saw. A first try did not wait, and so made such second holds at ordinary restarts.

**Test.** `test_events_are_held_while_the_index_cannot_answer` in `tests/gateway/api/test_events.py`.
