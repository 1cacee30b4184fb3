# XS11: the syslog copy is lost with no word

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** None of 20 entries arrived, and the Cluster view named no problem.

**Cause.** `_to_syslog` in `gateway/security_log.py` opens a socket for each entry, and sends once. A reset or a refusal is reported only by a later call on the same socket.

**Fix.** After each entry, the socket is read for 50 ms, which brings a refusal, a reset or a TLS alert. The entry then waits. Keeping one socket would have told of a loss only at the next entry. The cost is that syslog over the network takes at most 20 entries a second. A firewall that drops UDP in silence cannot be seen.

**Test.** `test_xs11_*` in `tests/gateway/test_security_log.py`.
