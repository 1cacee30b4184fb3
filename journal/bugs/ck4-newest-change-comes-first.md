# CK4: a receiver that comes back can get an alarm's newest change first

**Found by** the promise rig's rules `webhook-order`, `webhook-differs` and `alarm-lost`, in [the check of continuity](../check-of-continuity.md).

**How it shows.** A receiver that does not read `earlier` takes `acknowledged`, then `raised`, and then `acknowledged` again, with an id that is in no log. Its last word is right, but it can page for an alarm that has ended.
One `Idempotency-Key` can also come with two bodies, which differ in `earlier`.

**Cause.** When a change is not taken, the newest is posted too, in case the receiver cannot read the first. A gateway cannot tell that from a receiver that is down, and comes back between the two posts.

**Narrowed.** One failed post used to be enough. A change now gets three tries alone.

**Fixed.** A change is carried only on [evidence that the receiver is up](../one-id-one-body.md#the-webhook).

**Tests.** `test_ck4_*` in `tests/gateway/alarms/test_webhook.py`.
