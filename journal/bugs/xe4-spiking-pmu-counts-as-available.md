# XE4: a spiking PMU counts as available

**It is fixed.** A spiking PMU counts as unavailable. `tests/gateway/test_spiking_pmus.py` shows it. The rest of this page is its history.

**Found by** the model that tested the fixes of events and reports.

**How it shows.** A PMU with a spike of 200 mHz each second is unusable in `/v1/areas/A/sensors`, and 100.0% available in the daily report. This is another form of UW25.

**Cause.** `_noisy` in `gateway/history/looks.py` heeds only the state `noisy`, and not `spiking`.

**Test.** `test_xe4_*` in `tests/known/`.
