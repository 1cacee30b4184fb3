# AD21: the fall of a faint mode's damping raises no alarm

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** One fall of 24 in ambient damping raised no alarm in 10 minutes. A mode that is certified at 1% after 8%, beside one that is over twice as loud, raises none in that time either.

**Cause.** For the faint mode, `_is_main_mode` in `alarms/evidence.py` asks for half of the loudest mode's size, unless the band is named. Why the one fall of 24 was missed is not known.

**Open.** No fix has been tried. The rule keeps an ordinary day's narrow peaks from raising alarms.

**Test.** `test_ad21_*` in `tests/known/test_admitted_rules.py`, which is expected to fail.
