# NW4: an event's notes were missing from its alarm and its report

**Found by** a model that used the console as an operator would. An alarm's dialog was empty, beside a row that had its event's verdict.

**Cause.** The route listed only the notes on the alarm itself, and the report read none.

**Fix.** Both now have the notes on either.

**Test.** `test_nw4_*` in `tests/gateway/api/test_notes_and_refusals.py`.
