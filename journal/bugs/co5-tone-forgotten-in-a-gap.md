# CO5: after a cut of 15 s, a known tone was forgotten

**Found by** the tester of the core, a model.

**How it showed.** The areas were cut off from the coordinators while a fault came. The ringdown over a known tone was then certified at 3.8%, for a true 7.0%.
It also showed if the coordinators were paused from before the tone began.

**Cause.** A window in which nobody was heard counted as one in which the tone was not there, and six of those erased it. A window that missed its deadline left no mark in the history at all.

**Fix.** A tone ages only in windows that would have shown it: enough areas were heard, and no more than f of them see a swing there. The history also counts its gap (`gap_s`), and
`solve.after_missed` adds the windows that had no solve. Each area marks in its report the swings that were sustained or growing when the last disturbance came. After a gap of 6 s, a ringdown
is withheld as `near_forced_tone` if more than f areas mark one within 0.1 Hz. The first form of this rule was too wide: see [ES17](es17-healthy-ringdown-taken-for-tones.md).

**Rejected.** Withholding every ringdown after a gap needs no word from the areas, but would cost the first answers after every outage and start. The areas' `sustained` warnings
alone would not do, as a ringdown ends those within seconds.

**Not mended.** A tone that began in the gap, and that the areas had not yet called sustained, is still unknown.

**Test.** `tests/estimator/detection/test_tone_history.py`.

**Cost.** After a gap, the modes beside such a swing are withheld for one ringdown. A report has five more flags, and the memory one more field. Release 0.5.0 ignores both.
