# XT5: one machine's fast clock delays the expiry of every area's samples

**Found by** the model that tested the later fixes to the stores.

**How it shows.** A machine with more than f areas had its clock two hours ahead. All stores' clocks were right. With a retention of 900 s, nothing of an area on another machine had expired after 4,216 s. Release 0.7.0 expired it on time. By the code, the delay is the clock's error, until that is put right.

**Cause.** Since the fix of VT2, `StoreClock.now_s` takes the latest time that more than f areas show, even against all stores, the other areas and the new samples. Areas that share a machine share its clock, but count as so many witnesses. Every timely batch is then noted as a backlog, as in JS22.

**Fix.** A half that tells its own clock is dated by that and by the stores', and no longer by other areas'. The tester also had a lead, XT1, in which a slow area's clock overruled right stores while only a backlog came. The areas' clocks now do that only while their samples are within 15 minutes of them. Neither costs anything.

**Test.** `test_xt5_*` and `test_xt1_*` in `tests/archive/store/test_dating.py`.
