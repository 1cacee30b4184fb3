# XS5: an IEC 104 master is dropped at each interrogation

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** A master with lib60870's defaults was dropped with ten named modes at a round trip of 80 ms, and with none at 500 ms. One with w = 16 was dropped even on loopback. The gateway named no problem.

**Cause.** `converse` in `gateway/outputs/iec104.py` allows 3 s for a batch that has every point twice. hat-drivers sends one point in each frame, and waits after 12 that are not acknowledged.

**Fix.** Sixteen points go in each frame. A master whose w is above our k of 12 is set against the standard, and still stalls, so the manual now gives k.

**Test.** `test_xs5_*` in `tests/gateway/outputs/test_iec104_masters.py`.
