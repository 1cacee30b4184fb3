# TA1: restored stores released held events

**Found by** the model that tested the operator's tools, from a lead of the one that tested the stores.

**How it showed.** With the default room for events scaled down, five of six held events were released after a restore.

**Cause.** That room grows with the load, and only a marker on each store's disk remembered it. A new disk also worked it out before it had looked at its files.

**Fix.** A restore gives each store room for the held samples that it puts there, which works for earlier backups too. A store works the room out again before its first release. A marker is now renamed, where it was deleted and made anew.

**Test.** `test_ta1_*` in `tests/archive/store/test_held_room.py`.
