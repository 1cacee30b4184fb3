# JE13: a swing above 5 Hz needs up to 18 times the mHz to alarm

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** 70 mHz at 10 Hz in every area raised no alarm in a minute.

**Cause.** The limits were raised to quiet recordings from mains sockets. Real PMUs show about 0.3 mHz there.

**Fix.** It is open, and none has been tried. The limit could follow each sensor's own ambient level.

**Test.** `test_je13_*` in `tests/known/test_alarms_rules_and_log.py`.
