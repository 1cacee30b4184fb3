# XS16: a stream client that leaves logs a traceback

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** Of 1,500 TLS clients that resumed and left, 324 logged `protocol.pause_writing() failed`. No other client was delayed.

**Cause.** `gateway/api/stream.py` calls `set_write_buffer_limits(0)` on a closed transport. uvloop has dropped its protocol one turn before aiohttp hears of that.

**Fix.** The stream ends at once if its transport is closing.

**Test.** `test_xs16_*` in `tests/gateway/api/test_leaving_clients.py`.
