# XS11: the syslog copy is lost with no word

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** None of 20 entries arrived, and the Cluster view named no problem.

**Cause.** `_to_syslog` in `gateway/security_log.py` opens a socket for each entry, and sends once. A reset or a refusal is reported only by a later call on the same socket.

**Fix.** It is open. Keep the socket, and read its errors. The test covers UDP.

**Test.** `test_xs11_*` in `tests/known/test_access_security_log.py`.
