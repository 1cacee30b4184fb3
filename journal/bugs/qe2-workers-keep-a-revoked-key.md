# QE2: a gateway's workers kept its revoked key

**Found by** a tester who followed the manual's steps to replace a gateway's key, on a cluster.

**How it showed.** After `init --rekey gateway-0`, that gateway answered 503 for ranges, exports and waveforms, although `/healthz` gave 200. That lasted for as long as a request came every two minutes. No release had this bug.

**Cause.** A process keeps its TLS context, and only the node itself loaded the new key into it. The stores refused the workers' old key, and each failed request kept its worker from ending as idle.

**Fix.** A worker loads the certificates again whenever a job brings new settings.

**Test.** `test_qe2_…` in `tests/archive/test_costly_areas.py`.
