# TC1: a `ledger lost` that failed stays in force

**Found by** the model that tested the operator's tools. 0.7.0 has it too.

**How it showed.** After a power cut, one disk was lost and a second machine was slow to boot. `ledger lost` for that machine failed, rightly. When it came back, two disks were sound, but there was no quorum after 100 s. After a `ledger recover` from it, the others never joined.

**Cause.** The order lasted for the keeper's whole stay at the gate, and the keeper never asked that member again.

**Fix.** A keeper goes on asking the members that were declared lost, and takes one that answers out of the order, also if the command repeats it. The usual rule then compares all the disks, so no disk votes that would not have without the order. A promotion still leaves the other centre out.
Letting the order lapse was weighed and not built: the command of 0.7.0 sends a promotion's order only once.

**Cost.** Up to two questions a second to each such member, until there is a leader.

**Test.** `test_tc1_*` in `tests/ledger/test_lost_members.py`.
