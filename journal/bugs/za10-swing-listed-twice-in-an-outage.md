# ZA10: in an outage of the ledger, an alarmed swing is listed twice

**Fixed** by [one book of alarms](../one-book.md). A copy of the same tracker goes on through the outage, so the event keeps its id. The rest of this file describes the earlier design.

**Found by** the model that tested the answers and connectors.

**How it shows.** A logged alert went on through an outage. In 2 of 2 live runs, `/v1/swings` listed the swing with its alarm, and again with none, until records returned. It had one alarm throughout, where 0.7.0 raised more.

**Cause.** `grid_of` in `gateway/alarms/grid.py` pairs a swing with its alarm by the event's id. The judge of unrecorded windows has a new tracker, which gives another id.

**Test.** `test_za10_*` in `tests/known/test_swings_told.py`.
