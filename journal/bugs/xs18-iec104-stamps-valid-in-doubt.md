# XS18: IEC 104 stamps are marked valid while the time is in doubt

**Found by** the model that read the code against its protocols, as a lead. The model that tested the operator's tools reproduced it, on 0.7.0 too.

**How it showed.** The streams turned 15 s late, and the gateway said `time_in_doubt`. The frames that marked the values invalid had stamps without `IV`. No wrong stamp was shown.

**Cause.** `_stamp` in `gateway/outputs/iec104.py` never set that bit.

**Fix.** It is set by the same doubt as the time quality of C37.118. It costs nothing.

**Test.** `test_xs18_*` in `tests/gateway/outputs/test_iec104_masters.py`.
