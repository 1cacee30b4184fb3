# ZT1: after the folder of `init` is restored, the wait passes a refused bundle

**Now.** It is fixed. Nodes report a checksum with their version. The test is in `tests/cluster/test_users.py`. See [who is trusted](../trust.md). The rest of this file describes 0.8.0.

**Found by** the model that tested the operator's tools before release 0.8.0, from a lead.

**How it shows.** Version 3 revoked one token. The folder of `init` was restored from version 2, and a second token was revoked, which gave version 3 again. The gateways' machines refused that bundle, as it would bring the first token back.
Each `status --wait --not-yet` passed, and the second token went on working, in 2 of 2 runs. With no restore it stopped working. After the manual's `init --renew`, the wait failed as it should.

**Cause.** `_outdated` in `cluster/readiness.py` compares only versions. Nodes do not report their settings' checksum.

**Fix.** It is open, and none has been tried. Nodes could report that checksum too.

**Test.** `test_zt1_*` in `tests/cluster/test_users.py`.
