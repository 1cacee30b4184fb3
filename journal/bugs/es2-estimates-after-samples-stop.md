# ES2 and CN4: estimates and `quiet` went on after every sample had stopped

**Found by** the tester of the estimates (ES2), and in a trial of the console (CN4). Both are models.

**How it showed.** All samples stopped during a ringdown, and windows that ended up to 9.2 s later still had modes. On a calm grid, records said `quiet` for as long.

**Cause.** An area asked only for 10 s of samples anywhere in the window, and the fit cut a hole at the end off its span.

**Fix.** `conditioning.is_current` lets a sensor speak only if it has measured half of the last 4 s. The fit and the area's word that it saw nothing both
ask it. An area that sees a swing in older samples still reports it, with no vote. A rule on the newest sample alone was not taken, as one stray sample after a long gap would pass it.

**Test.** `tests/estimator/area/test_present.py`.

**Cost.** Streams that run over 2 s late get no estimate in a window's first version, and depend on its refit. An area is also silent for up to 2 s after a gap of over 2 s.
Two tests fitted a window whose last 4 s were missing, which is this bug. They now lack the last 2 s.
