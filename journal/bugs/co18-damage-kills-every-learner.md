# CO18: damage on the leader killed every learner

**Found by** the second model that tested the core.

**How it showed.** One bit of etcd's own framing flipped on the leader, and a follower was restarted. Its learner died of each copy. Later the leader read that place and died too, as one of two voters, and the ledger waited for `ledger recover`.

**Cause.** Only the check of a learner's copy moved the lead, and that needs a learner that answers.

**Fix.** After two learners in a row have died by themselves, the keeper moves the lead to another voter, and again after 4, 8 and so on. It does not read the leader's copy, which would end that etcd while it is needed.
If the leader dies first, the remaining voter starts alone, by the fix of [AD48](ad48-rejoin-counts-as-a-bad-disk.md).

**Test.** `test_a_learner_that_dies_of_the_leaders_copy_gets_another` in `tests/ledger/test_recovery.py`.

**Cost.** A learner that dies for a reason of its own causes a few needless hand-overs.
