# OT8, RG9: a full disk tears entries of the security log

**Found by** the model that tested the clients and outputs.

**How it showed.** Of 40 shelvings that got 200, one entry was cut off before its action and person. The next was joined to that stump, so its line was not JSON.

**Cause.** `_to_file` in `gateway/security_log.py` ignores the count from an unbuffered write.

**Fix.** A short write is taken back and raises an error, so the entry waits and the Cluster view says so.

**Test.** `test_ot8_*` in `tests/gateway/test_security_log.py`.
