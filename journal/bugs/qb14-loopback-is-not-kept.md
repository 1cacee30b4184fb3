# QB14: the C37.118 output leaves loopback

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** On several machines, `allow` with 127.0.0.1 did not keep that address.

**Cause.** The gateway listened only at its `host`.

**Fix.** It also listens on loopback if that is allowed.

**Tests.** `tests/gateway/outputs/test_changes_and_places.py`.
