# ZV1: the machine that starts first confirms its own wrong clock

**Found by** the model that tested the fix of ZT3. It was never released.

[ZT3's file](zt3-lone-coordinator-gets-no-time.md) has how it showed, its cause and its test. The change that caused it was undone.
