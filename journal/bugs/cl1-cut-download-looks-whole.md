# CL1: behind nginx, a download that was cut short looked whole

**Found by** the model that tested the clients and connectors, and as SS10 by the model that ran the stress test.

**How it showed.** A gateway was killed during a download through nginx. `curl --fail` exited with 0, and had 1,440 of 7,200 rows.

**Cause.** nginx speaks HTTP/1.0 to its upstream by default. With no length, the end of the connection is the proper end of such an answer.

**Fix.** An HTTP/1.0 download is written to a temporary file first, and sent with its length. One of over 64 MiB is refused with 505, and the message names nginx's setting. A reset in place of a close was rejected, because a tunnel turns it into an ordinary close.

**Test.** `test_a_download_over_http_1_0_has_its_length_or_is_refused` in `tests/gateway/api/test_bounds.py`.

**Cost.** Over HTTP/1.0, the first byte comes later, large downloads are refused, and eight downloads can take 512 MiB of temporary files.
