# TB1: during an upgrade, both centres can be promoted unfenced

**Found by** the model that tested the operator's tools. The fix of BK6 caused it.

**How it showed.** While a keeper of the second centre still ran 0.7.0, `ledger promote` succeeded in both centres with no `--fenced`, and 28 windows got two records.

**Cause.** The command had stopped looking at the centre's name, and went by a field of the keepers' reports. A keeper of 0.7.0 sets that field in either centre.

**Fix.** Such a keeper's word counts only if it has the same version of the settings as whoever asks, and those make its centre the first. Ignoring its word would have left a first centre that is not upgraded yet unable to go on alone. It costs nothing.

**Since 0.9.0,** which runs beside no keeper of 0.7.0, the word of a keeper that names no first centre never counts.

**Test.** `test_a_keeper_that_names_no_first_centre_allows_no_unfenced_promotion` in `tests/ledger/test_centres.py`.
