# DR1: a machine with old settings put the old alarm limits back

**Found by** the review of the design, by a model.

**How it showed.** A machine was down while the limits were changed, and then started with its old bundle. All gateways went back to the old limits, and an alarm that the new ones had raised ended.

**Cause.** The gateway that started last wrote its limits to the alarm log. That rule is older than the settings' versions.

**Fix.** A gateway writes its limits only if no other configured gateway's last heartbeat has a higher version. Heartbeats stay in the ledger, so that holds while the newer gateway is down. A gateway also writes its limits again if one with a lower version has replaced them, as a gateway of 0.7.0 still does.

**Rejected.** A version in the log's notes would outlast a restore, and outrank every setting of a cluster that was set up again. Gateways of 0.7.0 would also drop it from their snapshots. With heartbeats, no format changes.

**What remains.** If the only gateway that ever had the new settings is itself given the old ones, the old limits return. They are then the newest that any gateway has.

**Tests.** `test_dr1_*` in `tests/gateway/alarms/test_progress.py`.

**Cost.** A gateway whose limits are not in force reads the heartbeats once a second.
