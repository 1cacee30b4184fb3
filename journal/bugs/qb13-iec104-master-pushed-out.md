# QB13: idle connections push an IEC 104 master out

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** Eight idle connections closed the working one.

**Cause.** The server never noted that a master was heard, so the oldest gave way.

**Fix.** A master counts as heard while it asks, or has its transfer started.

**Tests.** `tests/gateway/outputs/test_changes_and_places.py`.
