# LG30: with five members, a second gave up its vote while a rejoin was tried again

**Found by** `test_five_members_give_up_their_votes_one_at_a_time`, which timed out now and then on a loaded machine. It did so in 8 of 63 runs on four overloaded cores.

**How it showed.** The member that sponsored a rejoin was restarted just as it was asked to add the learner. It then gave up its own vote too, which left three voters of five. No record was at risk.

**Cause.** Between two attempts a keeper is back at the gate, and the others did not count it as rejoining. This is what was left of [LG8](lg8-five-members-lose-quorum.md).

**Fix.** Its report says that it keeps its turn, for 30 s from the first interruption. The limit is there so that a member whose rejoin always fails keeps no other out.

**Test.** `test_an_interrupted_rejoin_keeps_its_turn_but_not_for_ever` in `tests/ledger/test_rejoin.py`.

**Cost.** With five members, a rejoin can wait up to 30 s longer behind one that fails. A keeper's report has a new field, which older keepers ignore.
