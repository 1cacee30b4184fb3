# XS15: dead DNP3 connections push the working master out

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** At another master's eighth connection, the one that polled was cut off, and seven silent ones stayed.

**Cause.** `admitted` in `gateway/outputs/ems.py` closes the oldest connection. Nothing is sent unasked and there is no keep-alive, so a dead one is never noticed.

**Fix.** The connection that was heard longest ago gives way.

**Test.** `test_xs15_*` in `tests/gateway/outputs/test_dnp3_masters.py`.
