# IN81: `up --play` dropped MW whose Mvar or voltage was missing for part of the file

**Found by** the third model that tested the clients and connectors.

**How it showed.** `analyze` named a swing of 60 MW in 22 windows, and `up --play` in none.

**Cause.** The fix of IN76 stood in only for a quantity that was missing for a whole piece of 600 s.

**Fix.** It stands in once over half a second of power would be lost. A voltage of 0 counts as missing.

**Test.** `test_in81_*` in `tests/simulator/test_sensors.py`.

**Cost.** That terminal then names no source while it lasts. The first form of this fix caused [CL56](cl56-stand-ins-make-steps.md).
