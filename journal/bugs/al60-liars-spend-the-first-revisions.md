# AL60: liars can delay a confirmation by spending a window's first revisions

Open. `bench adversary` found it in 6 of 576 trials from seed 200, and 0.6.0 does the same on that seed.

Revisions of a window take turns (`protocol/revisions.py`). Liars who report late use up the first ones, so the slow witness that would confirm a swing
waits for the fourth. The emergency rose at 22 s in place of 14.

No fix has been tried. A revision that would confirm a notice could go out of turn.
