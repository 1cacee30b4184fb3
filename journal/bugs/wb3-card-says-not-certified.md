# WB3: a card calls a certified damping uncertified

**Found by** the model that tested the console in a browser.

**How it showed.** A card said "Now 7.6 to 9.4%, not certified" while that window certified 8.3%. At least 22 of 26 such lines were false.

**Cause.** `calmCard` in the console's `cards.js` says so of any swing that has a range, and never looks at its `damping_pct`.

**Fix.** A card says so only if the swing has no `damping_pct`.

**Test.** `test_wb3_*` in `tests/gateway/console/test_screens_and_time.py`.
