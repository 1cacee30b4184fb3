# XS10: an IEC 104 request of an unknown type ends the connection

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** Types 104, 122 and 136 closed the connection, with a traceback in the log. A test command, a read and a reset got cause 44 without the negative bit.

**Cause.** `converse` in `gateway/outputs/iec104.py` lets the decoding errors of hat-drivers out. That library's messages for the other three have no `is_negative_confirm`.

**Fix.** It is open. Mirror each such request with a negative cause 44, below the library's decoder.

**Test.** `test_xs10_*` in `tests/known/test_outputs_iec104.py`.
