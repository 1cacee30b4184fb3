# RD1: a forced swing of 12 MW gets no event

**Found by** the model that compared 0.5.0 with 0.3.0 on public recordings.

**How it shows.** In case 4 of the 2021 IEEE-NASPI contest, a plant forces the grid at 0.379 Hz, with up to 3.1 mHz and 12 MW. There is no notice, event or alarm. 0.3.0 gave a confirmed event.

**Cause.** It has not been traced. The forcing begins just after a short circuit, before any ambient level has been learnt.

**Open.** No fix has been tried. The test skips without the contest's recordings, and its file says where they are.

**Test.** `test_rd1_*` in `tests/known/test_admitted_contest.py`, which is expected to fail.
