# NW7: two errors were not in plain words

**Found by** a model that used the console as an operator would. A long cause gave the parser's message, and a start in the future gave "This cannot be read just now".

**Cause.** The gateway passed on the parser's words, and the console took a refused request for an outage.

**Fix.** Both refusals have plain words, and the console shows them as they are.

**Test.** `test_nw7_*` in `tests/gateway/api/test_notes_and_refusals.py`.
