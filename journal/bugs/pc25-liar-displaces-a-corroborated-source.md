# PC25: one liar took the place of a corroborated source

**Found by** the model that checked clients' requests against every promise, in its second run.

**How it showed.** Of 34 windows that named a source, 7 named a forger, uncorroborated. The others named the true source, corroborated. The alarm escalated for each new name.

**Cause.** The largest supply won, and only then was it asked whether others confirm it.

**Fix.** An uncorroborated area is not named if a corroborated one stands clear of all that supply less. Nobody is named then, since two liars on one line can be corroborated too, and the larger supply may be real.

**Test.** `test_pc25_*` in `tests/estimator/test_under_attack.py`.

**Cost.** Such windows name nobody. Where no line is metered at both ends, a liar can still name itself, uncorroborated.
