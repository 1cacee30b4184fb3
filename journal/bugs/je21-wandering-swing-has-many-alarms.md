# JE21: a wandering swing gets several alarms

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** A tone that wandered by 0.05 Hz rms got five emergencies in 10 minutes, and eight on another grid.

**Cause.** An alarm is matched to its swing by frequency, and follows that only every 6 s.

**Fix.** It is open, and none has been tried. An alarm could take over a swing that appears nearby, in the same areas, as its own ends.

**Test.** `test_je21_*` in `tests/known/test_alarms_rules_and_log.py`.
