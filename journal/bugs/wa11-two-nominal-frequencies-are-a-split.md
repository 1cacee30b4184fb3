# WA11: grids of 50 and 60 Hz together are taken for a split grid

**It is fixed.** An area that is over 7.5 Hz from the main part is no island. `status` and `analyze` name the stations or areas of the other nominal frequency. `tests/phasor/test_assumptions.py` shows it. The rest of this page is its history.

**Found by** the tester of clients and connectors, a model.

**How it shows.** Three areas of a 50 Hz grid, among seven of a 60 Hz one, gave a standing "Split grid" emergency of -10,000 mHz.

**Cause.** `estimator/certify/split.py` compares absolute frequencies.

**Fix.** It is open. Two such grids share no modes, so a refusal that names the odd stations may be the right one.

**Test.** `test_wa11_` in `tests/known/test_swings.py`.
