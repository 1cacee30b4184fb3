# JS22: fast clocks delay expiry

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the record of clients' requests.

**How it showed.** The stores restarted with clocks two hours ahead. With a retention of 900 s, nothing had expired after 4,227 s. On one store's disk with a day's retention, samples expired after 26, 28 and 50 hours for errors of 0, 2 and 24 hours, so the delay is the clocks' error.

**Cause.** `StoreDisk.note_acknowledging` dates each acknowledgement by the stores' clocks, so every timely batch is noted as a backlog that is due that much later.

**Fix.** The areas now tell their clocks ([VT2](vt2-refused-samples-do-not-date-backlog.md)). They overrule stores' clocks that are ahead if more than f of them agree, and more than f bring new samples. The time is never taken as earlier than those samples. The correction outlasts a pause in the samples.
Notes from the first moments after a start are then dropped, as those of one wrong store already were.

**Test.** `test_js22_*` in `tests/archive/store/test_dating.py`. Its area now tells its clock, as a real one does.
