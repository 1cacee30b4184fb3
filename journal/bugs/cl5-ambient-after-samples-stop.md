# CL5: the ambient damping stayed valid for two minutes after every sample had stopped

**Found by** the tester of the clients and connectors, a model.

**How it showed.** With every PMU paused, the C37.118 output, `/metrics` and `latest?series=ambient` gave a valid damping for 122 s. It even moved from 6.1 to 7.7%.

**Cause.** An area voted while its trace had any calm in the last 100 s. Some outputs hid such records, each in its own way, and others did not.

**Fix.** An area is silent in the ambient series once no sensor has measured anything for 10 s (`trace.is_measuring`), live and in `analyze`. The record then says `too_few_areas`
on every output. The window series' limit of 2 s was not taken: streams may run 10 s late, and an ambient record has no refit that would give them their answer.

**Test.** The last two tests of `tests/estimator/area/test_present.py`.

**Cost.** An area mends one more window of samples every 8 s. Records come every 8 s, so the last estimate stands for up to 18 s after the last sample.
