# LG19: a damaged heartbeat crashed the gateways

**Found by** the model that tested the ledger's fixes.

**How it showed.** A bit flipped in the heartbeat of a gateway that was down, and a rolling restart spread it. The other gateway then died at each start.

**Cause.** `read_heartbeats` let an error in decoding through, and nobody rewrites a stopped gateway's heartbeat.

**Fix.** A heartbeat that cannot be decoded counts as absent. Heartbeats still have no checksum, so damage to a digit of the time can show a stopped gateway as running.

**Test.** `test_a_damaged_heartbeat_counts_as_absent` in `tests/ledger/test_damage.py`.

**Cost.** None.
