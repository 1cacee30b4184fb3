# NU13: a study's lowest damping hid a fall

**Found by** a model that studied made-up archives. A mode fell to 2% halfway through ten minutes. The summary gave 6.2% as its lowest, and the daily report 1.2%.

**Cause.** The summary and the console had only the medians of ten minutes.

**Fix.** All three now also count the certified figures of events and alarms.

**Test.** `test_nu13_*` in `tests/study/test_whole_answers.py`.
