# OP35: a busy C37.118 port left `up` with no output

**Found by** the model that tested the second set of fixes to coordination and operation.

**How it showed.** With `allow`, another program on the port of one of the server's addresses stopped the whole output, and `up` said nothing. The fix of CL12 caused this.

**Cause.** `up` reserved the port's name, and never tried the port.

**Fix.** It tries the port before it starts any node, and stops with the cause.

**Test.** `test_op35_*` in `tests/cluster/test_one_server.py`.

**Cost.** Such a server must give the output another port.
