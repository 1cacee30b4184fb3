# LF4: a leader whose disk alone is slow is never replaced

**Found by** the model that tested the ledger and failover in 0.7.0.

**How it showed.** With syncs of 0.75 s on that disk, `/v1/windows/latest` answered 503 to nearly every request.

**Cause.** Its heartbeats still came in time, so etcd held no election.

**Fix.** Each keeper reads etcd's own times of its syncs every 3 s. A leader hands over if they were over 0.25 s twice in a row, and a quorum of the others are four times as fast. The time of a write would not do, as it cannot tell one slow disk from slow links or from many slow disks.

**Test.** `test_lf4_*` in `tests/ledger/test_stepping_aside.py`.

**Cost.** One more request to its own etcd every 3 s, for each keeper. A keeper of 0.7.0 tells no time, and so is not chosen.
