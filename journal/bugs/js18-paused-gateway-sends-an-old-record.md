# JS18: a gateway that is stopped just before a write sends an old estimate as current

**Found by** the model that tried the flaws which the journal and the manual admit.

**How it showed.** A gateway was held for 6 s at the start of a write. Its client then got an estimate of 6.1 s as `record`. None of 25 ordinary stops hit that instant.

**Cause.** `_write` in `gateway/subscribers.py` chooses the label and then writes, and the process can be stopped in between.

**Open: no fix is possible.** Take two runs that are the same up to the gateway's last instruction before the write. In one it goes on at once, and in the other it is stopped there for 6 s.
The bytes are already chosen, so they are the same in both. The first run needs `record`, and the second `late`. Any further look at the time leaves the same instant, so only the client's own check of the age can cover it, as for TM3.

**Test.** There is none, as no change to the gateway could pass a test that stops it inside the write.
