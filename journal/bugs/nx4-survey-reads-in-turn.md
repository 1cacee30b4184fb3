# NX4: the survey of samples falls behind at 1,000 areas

**Found by** a model that ran 1,000 areas on separate machines. In three sites, a period took 2 to 4 minutes, and no pass finished. So availability and flows were missing. A pass now has 600 s and the daily report waits for only 60 s, but that has not been run at this size.

**Cause.** The areas are read one after another, with several round trips for each look. A pass saves its flows only at its end.

**Open.** Read many areas at once, and save each period when it is done.

**Test.** `test_nx4_*` in `tests/known/test_crowds.py`.
