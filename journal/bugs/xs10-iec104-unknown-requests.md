# XS10: an IEC 104 request of an unknown type ends the connection

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** Types 104, 122 and 136 closed the connection, with a traceback in the log. A test command, a read and a reset got cause 44 without the negative bit.

**Cause.** `converse` in `gateway/outputs/iec104.py` lets the decoding errors of hat-drivers out. That library's messages for the other three have no `is_negative_confirm`.

**Fix.** A request is mirrored from its own bytes with the negative cause, and is never decoded.

**Test.** `test_xs10_*` in `tests/gateway/outputs/test_iec104_masters.py`.
