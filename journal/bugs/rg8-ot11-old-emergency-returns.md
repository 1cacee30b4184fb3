# RG8=OT11 and RG7: a gateway that was away brought its unrecorded alarm back

**Found by** the model that checked clients' requests against every promise (RG7, RG8), and the tester of the clients (OT11).

**How it showed.** A gateway was stopped during an outage of the ledger, and started once the swing was over. It showed and posted a live emergency. If the swing went on, it listed two alarms.

**Cause.** The outbox's alarms were listed, and made active in the log, whatever their age.

**Fix.** An unrecorded alarm goes on only if this process has judged it, and gets the first new record within 30 s of its making. Otherwise it is logged as it was posted, and lapses. What an earlier process left is listed only while there are no records. No gateway lists one in the moment between its logging and its settling.

**Test.** `test_rg7_rg8_ot11_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.

**What remains.** The webhook hears of the lapse only when that gateway returns, as in AM1.

**Cost.** A gateway that restarts just as the ledger returns lets its alarm lapse, and the records raise their own.
