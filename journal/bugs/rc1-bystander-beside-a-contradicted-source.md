# RC1: after a short circuit, a bystander is named as a tone's source

**Found by** the model that checked clients' requests against every promise.

**How it showed.** Area 2 forced 2.17 Hz. For three windows after a fault far away, the records and the EMS named area 1. Release 0.7.0 does the same on that seed.

**Cause.** The fault disturbed two neighbours' readings, so the true source was set aside as contradicted. Area 1 does not meter its line to area 2, and so seemed to supply what it passed on. `_source_in_span` refused that only if the neighbour was unheard.

**Fix.** It also refuses if that neighbour is contradicted.

**Cost.** Those windows name nobody. A lying neighbour gains nothing, as it could already hide the source by its silence.

**Test.** `test_rc1_*` in `tests/estimator/certify/test_sources.py`.
