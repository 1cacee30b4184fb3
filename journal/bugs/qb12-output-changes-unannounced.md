# QB12: the C37.118 output changes its layout unannounced

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** After named modes were reordered, a receiver that kept its configuration showed one mode under another's name.

**Cause.** The change count was always 0, and the change bit was never raised.

**Fix.** The count is a checksum of the layout, so all gateways agree on it. A gateway that sees the change raises the bit for a minute. One that was down meanwhile gives only the new count. A receiver that heeds neither still mixes the modes up.

**Tests.** `tests/gateway/outputs/test_changes_and_places.py`.
