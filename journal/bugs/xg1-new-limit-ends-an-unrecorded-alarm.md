# XG1: a new limit in an outage ends the emergency that rose in it

**Found by** the model that tested the gateway's fixes.

**How it shows.** The ledger had no quorum, a bundle changed only `unseen_above_pct`, and a swing of 72 mHz raised an unrecorded emergency. When records came again, it was posted as `lapsed` with no successor, though the swing went on. It was off one gateway's `/v1/swings` for 1 to 5 s. When both gateways' alarms lapsed, it was raised again under a new id. This happens if the new limit is logged before the first new record is judged.

**Cause.** The new limit's judge reads past records again. `_take` in `gateway/alarms/service.py` gives each one above `_first_sequence` to `Unrecorded.hand_over`, which takes an old `decided_at` to mean that the gateway was away. A new service used to have a new `_first_sequence`.

**Fix.** Only a record that has not been read before hands the unrecorded alarms over. It costs nothing.

**Test.** `test_xg1_*` in `tests/gateway/alarms/test_outage_edges.py`.
