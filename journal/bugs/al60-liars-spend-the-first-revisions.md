# AL60: liars can delay a confirmation by spending a window's first revisions

`bench adversary` found it in 6 of 576 trials from seed 200, and 0.6.0 does the same on that seed.

Revisions of a window take turns (`protocol/revisions.py`). Liars who report late use up the first ones, so the slow witness that would confirm a swing
waits for the fourth. The emergency rose at 22 s in place of 14.

**Fix.** Reports that confirm a swing [take a spare version out of turn](../one-late-route.md). If none is left, the next record lists them.

**Tests.** `test_al60_*` in `tests/protocol/test_turns.py` and `tests/alarms/test_adversary.py`.
