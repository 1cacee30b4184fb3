# SN3: held ambient events release older swings' samples

**Found by** a model that tested the fix of LS3, from the code. The model that fixed the stores reproduced it on real stores.

**How it showed.** A short forced event and a later, long ambient one did not both fit into `held_bytes`. The stores deleted the forced event's samples. Release 0.7.0 held no ambient event, and so kept them.

**Cause.** Both had the highest rank, so the older went first. An ambient hold is up to half an hour long, and the default room can be as little as two hours.

**Fix.** An ambient event has the lowest rank, as unconfirmed events do. A rank below theirs would let a liar's holds push it off the list.

**Test.** `test_sn3_*` in `tests/archive/store/test_holds.py`.

**Cost.** Once the room is full, ambient events lose their samples before any confirmed swing does. They can still release older unconfirmed events.
