# LG22: one flipped bit made the alarm log read as empty

**Found by** the model that tested the ledger's fixes.

**How it showed.** A bit flipped in the key `1/last-event`, and a rolling restart spread it. A backup and a restarted gateway then lacked an operator's shelving, with no error.

**Cause.** To spare etcd a scan, `EventLog.after` gave nothing if that key was absent or old, and nothing checked the key.

**Fix.** The scan is skipped only if the key is there and names exactly the reader's position.

**Test.** `test_the_alarm_log_is_read_without_the_mark_of_its_last_entry` in `tests/ledger/test_damage.py`.

**Cost.** While the key is absent, each read scans the alarm log. That is mostly when the log is empty.
