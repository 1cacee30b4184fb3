# XE4: a spiking PMU counts as available

**Fixed.** A spiking PMU counts as unavailable.

**Found by** the model that tested the fixes of events and reports.

**How it showed.** A PMU with a spike of 200 mHz each second was unusable in `/v1/areas/A/sensors`, and 100.0% available in the daily report. This is another form of UW25.

**Cause.** `_noisy` in `gateway/history/looks.py` heeded only the state `noisy`, and not `spiking`.

**Test.** `test_a_spiking_pmu_is_not_fully_available` in `tests/gateway/history/test_spiking_pmus.py`.
