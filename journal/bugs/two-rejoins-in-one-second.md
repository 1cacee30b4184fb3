# A member that rejoined twice within a second copied the whole ledger

**Found by** `test_an_old_disk_copies_only_what_it_lacks_*`, which failed now and then once the tests' files were in memory. No record was at risk.

**Cause.** etcd answered "member not found", and the keeper then gave up its old copy. We take that for etcd's refusal of an id that was just removed, since it makes an id from the address and the second. We did not confirm that in etcd's code.

**Fix.** After that answer, the keeper asks once more a second later.

**Left.** In 1 of 12 runs at once, the same test failed because the member was lent no entries. That was not traced.

**Test.** `tests/ledger/test_learner_ids.py`.
