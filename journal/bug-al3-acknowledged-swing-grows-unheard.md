# AL3: an acknowledged unconfirmed alarm grows unheard

**Found by** the model that tested the fixes to the alarms.

**How it shows.** An acknowledged alarm that few areas confirm stays silent while its swing grows, as from 25 to 400 mHz.

**Cause.** In `gateway/alarms/minority.py` an area is heard again only at a higher level, and alert is the highest that it can reach.

**Open.** No fix has been tried.

**Test.** `test_al3_*` in `tests/known/test_alarms.py`, which is expected to fail.
