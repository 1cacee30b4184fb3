# NW6: a draft of a note was wiped

**Found by** a model that used the console as an operator would. It went when another alarm's dialog was opened.

**Cause.** All dialogs share one box, which was emptied for each new subject.

**Fix.** The page keeps a draft for each alarm and event.

**Test.** `test_nw6_*` in `tests/gateway/console/test_drafts.py`.
