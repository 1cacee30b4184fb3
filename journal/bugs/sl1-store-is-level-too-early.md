# SL1: a marked store says that it is level

**Found by** CI, in which `test_js8_*` failed by chance.

**How it showed.** The main centre had acknowledged three batches alone. Every store's status said `current`, although the backup centre had none of them.

**Cause.** A store learned of its mark only from its next reading of the ledger, and went by the last one until then. That is half a second as a rule, but has no bound while its ledger does not answer.
The mark itself was in place, so the centre could not have gone on alone. Only the status was wrong, which an operator reads before stopping a machine.

**Fix.** A reading holds only while the other centre has no cause to go on alone. A store knows when it last told each of the others that it takes samples. Once that is 5 s ago for two of them, or two say that they want to be alone, it is not `current` until it has read the ledger again.
The others wait for the same 5 s from a later moment, so the doubt comes before the mark.

**Test.** `test_a_store_that_has_not_read_its_mark_yet_*` in `tests/archive/test_centres.py` holds that reading up.

**Cost.** With two centres, a full store is not `current`.
