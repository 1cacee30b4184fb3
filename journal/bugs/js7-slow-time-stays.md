# JS7: the cluster's time stays behind after its clock is put right

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** The streams were 3 s late, and the clock started 3 s slow. The cluster's time was still 3.0 s behind 45 s after the clock was put right.

**Cause.** `_is_for` and `_note_jump` in `protocol/clock.py` take the correction for a wrong step, as the samples agree with the old time.

**Open: no fix is possible.** Take these two runs of one server.

1. It starts with its clock 3 s slow, and the streams are 3 s late. The clock is then put right.
2. It starts 3 s earlier, with a right clock and prompt streams. The clock then wrongly steps 3 s ahead.

Every clock reading and stamp is the same in both. Run 1 needs the step followed. In run 2 that records windows before they end, and loses every estimate, since their samples have not come.

**Tried: follow any step ahead that late streams could explain.** In the simulated cluster, this bug's test then passed, and eight cases of `tests/protocol/test_clocks.py` failed, in which a wrong step of 3 to 20 s must not be followed. It was not kept.

**It is now said.** While most coordinators' clocks are over 1 s ahead of the cluster's time, `status` and the gateways' problems give the difference, what it would mean, and the way out.

**Weighed, and not built: `time_in_doubt`, with ages by the later time.** That makes nothing current. Run 2 needs only one bad time server, and would then blind the monitor for as long as it lasts. Run 1 needs two errors of the same size.

**Test.** `test_js7_*` in `tests/known/test_records_clocks.py`.
