# CO17: the start gate chose a full disk for ever

**Found by** the second model that tested the core.

**How it showed.** After a stop of all three members, one disk was full, and another member was a little behind. The two sound members never started without the full one.

**Cause.** A keeper did not count failed starts while its disk was full, so it always reported its log, and every plan counted on it.

**Fix.** Those starts count too. After three, the others start without that disk, if one of their logs is as advanced as its own. It is kept, and rejoins once there is room.
The first version took it for the one bad disk, which lost records ([LG45](lg45-full-disk-and-old-disk.md)).

If the full disk's log is ahead of all the others, its last entries may have been acknowledged along with a disk that is now old. The other keepers then [fetch those entries](../start-gate.md#borrowed-entries) from its keeper, add them to their own logs, and start.
On a whole cluster with a read-only volume that was 22 entries ahead, records were current within 10 s of the start (one run).

**What is left.** The ledger still waits for room if the full disk's log continues no other voter's, or is more than 16 MiB or two log files ahead of them all. That takes a second fault: each of the others must be an old copy, have been away for long, or end in entries that a later leader replaced.

**Test.** `test_two_sound_members_start_without_*` and `test_two_members_take_over_*` in `tests/ledger/test_recovery.py`, and `tests/ledger/test_lending.py`.

**Cost.** An order and a report have one more field each, which 0.5.0 ignores. Such an answer can take 16 MiB.
