# ND3: a far link stays one connection after a short outage

**Found by** a model's review of the design. An outage of 4 s met four links as they opened, and all came back without stripes, for good.

**Cause.** `dial` took any broken handshake for a store of release 0.8.0, and dialled it again without stripes.

**Fix.** That fallback is deleted, so a broken handshake is simply tried again. Only stores from before b56f6088 needed it, and the changelog has the step for those.

**Test.** `test_a_broken_handshake_never_leaves_a_far_link_without_stripes` in `tests/net/test_stripes.py`.
