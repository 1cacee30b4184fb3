# CO19: a learner's copy deposed the leader that sent it

**Found by** the second model that tested the core.

**How it showed.** With five members on links of 20 Mbit/s and queues of 400 ms, a rejoin caused elections in three runs of four. Each started the copy again, and twice the member had no vote after 250 s, partly on starved cores.

**Cause.** The copy fills the leader's queue, so its keeper's answers come later than `election_ms`.

**Fix.** After one election during a rejoin, the keepers wait 2 s for the leader, until that rejoin ends. To be patient from the start would slow the replacement of a leader that fails while another member is serviced.

**Test.** `test_a_leader_whose_answers_are_late_is_replaced_only_once_in_a_rejoin` in `tests/ledger/test_recovery.py`.

**Measured.** In one run of the case that found it, there was one election, and the member voted after 131 s. One copy takes 55 s.

**Cost.** Such a rejoin can still cause one election. If a second leader fails during one rejoin, its replacement takes 2 s.
