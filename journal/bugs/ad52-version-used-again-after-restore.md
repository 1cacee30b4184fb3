# AD52: a restored ledger uses a window and version again

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** After `restore` or `ledger recover`, the windows that were lost are recorded again as version 1, with other content than clients were given.

**Cause.** Nothing in a record or a stream's id tells the restored ledger from the one before it.

**Fix.** Before a recovered or restored disk serves anyone, its keeper runs etcd alone on spare ports, and puts `lost_after` in the head. The next leader then starts with the current window,
and its first record names the gap in `gap_after`. The ledger refuses any version of a window up to `lost_after`. The keeper takes at least 2.5 s over this, so the leader's first window closed after the lost ledger had stopped.
A leader that was not restarted gives up its term when it sees the mark. `watch` stops if a record does not carry the hash of the last one that it gave.

**Not chosen.** A generation number in each record would leave every existing client with two bodies for one window and version. Higher version numbers would collide after a second restore from the same backup.

**Test.** `tests/protocol/test_after_a_loss.py`, the first tests of `tests/ledger/test_procedures.py` and `test_recovery.py`, the last of `test_chain.py`, and `test_follow_stops_if_*` in `tests/gateway/api/test_stream.py`.

**Cost.** The windows between the last surviving record and the restart get no refusals, so a swing that areas saw during that outage is not recorded. A recovery takes at least 2.5 s longer.
Records have one more field. Sequence numbers are still used again, since the chain has no gaps. A coordinator of 0.5.0 ignores the mark, and `audit` of 0.5.0 takes the gap for a broken chain.
