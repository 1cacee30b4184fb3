# CK5: a swing with an unrecorded alarm gets a second once records return

**Found by** the promise rig with two centres and no witness, in [the check of continuity](../check-of-continuity.md). Release 0.6.0 raised no swing's alarm in such an outage.

**How it shows.** The centres were cut apart for 88 s during a swing. Each gateway raised and posted its own unrecorded alarm. After the promotion the same swing rose a third time,
and the first two lapsed while it went on. Neither is in the log. For 4 to 7 s, each gateway listed two alarms for the swing.

**Cause.** [Unrecorded alarms](../centres.md#unrecorded-alarms) live in a copy of the book, in one gateway's memory. Nothing carries them into the log.

**Narrowed.** Their acknowledgements used to be answered with 200, and were then lost. They now get 503. A gateway that is cut off also used to give its old list of shelved areas, and now gives none.

**Fixed.** They [wait in an outbox, and are logged as they were posted](../one-id-one-body.md#unrecorded-alarms).

**Tests.** `test_ck5_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.
