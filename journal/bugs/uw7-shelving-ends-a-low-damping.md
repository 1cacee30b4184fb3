# UW7: a short shelving ended a low damping for good

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** An emergency for a damping of 2.0% was shelved for 10 s. It never came back, and the headline was "The grid is well".

**Cause.** A standing damping could only hold up an alarm that was active, and only a new reading could raise one. A damping that was first measured under a shelving was lost in the same way, and so was an alarm that silent areas were keeping up.

**Fix.** For 15 windows after a band's shelving ends, the dampings that still stand in it raise their alarms, and a shelved alarm whose witnesses are lost returns. The book keeps the shelved alarms, for their levels, and the bands that were ended early.

**Rejected.** Letting any standing damping raise an alarm at any time needs no such state. But a changed limit would then raise alarms for old readings, which is UW9.

**Tests.** `test_uw7_*` in `tests/alarms/test_evidence.py`.

**Cost.** A snapshot of the book has up to 50 more alarms and 50 more bands. Gateways of 0.7.0 ignore them.
