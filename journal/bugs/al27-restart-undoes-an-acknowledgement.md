# AL27: a gateway's restart undoes an acknowledgement

**Found by** the model that tested the second set of fixes to the alarms.

**How it showed.** An unconfirmed swing grew twice, and was acknowledged 15 s after that. A gateway restarted, and escalated the alarm for the second growth. A change of thresholds was backdated in the same way, to before earlier acknowledgements.

**Cause.** A gateway that starts judges all records after the log's mark of progress, by the book as it is now. An acknowledgement changes what a record calls for, and did not move that mark.

**Fix.** An acknowledgement moves the mark to the last record that its gateway has judged, as shelving does. So does a running gateway that sees new thresholds.

**Test.** `test_a_restart_does_not_escalate_*` and `test_a_gateway_notes_what_it_has_judged_*` in `tests/gateway/alarms/test_restarts.py`.

**Cost.** A change of thresholds adds up to one entry to the log for each running gateway.

**What is left.** A running gateway sees new thresholds with its next record. If the one that started is quicker, or is the only one, it applies them from the last mark, which is now no earlier than the last acknowledgement. That can give
a change an early time and the words "Known N s late". A gateway that takes an acknowledgement in the seconds before it has caught up can move the mark only as far as it has read.
