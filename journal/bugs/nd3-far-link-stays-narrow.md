# ND3: a far link stays one connection after a short outage

**Found by** a model's review of the design. An outage of 4 s met four links as they opened, and all came back without stripes, for good.

**Cause.** `dial` takes any broken handshake for a store of 0.8.0, and dials it again without stripes.

**Open.** Fall back only on a TLS alert, and dial a plain far link again now and then.

**Test.** `test_nd3_*` in `tests/known/test_crowds.py`.
