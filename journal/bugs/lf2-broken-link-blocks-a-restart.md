# LF2: with the link between two members down, a restart of the third stops the ledger

**Found by** the model that tested the ledger and failover in 0.7.0.

**How it showed.** The third reached both, and still waited for as long as that link was down.

**Cause.** It used the proof that its disk was as it had left it only while a keeper was absent. The other two never came to the gate, as each lacked the report of the other.

**Fix.** Neither proof depends on who answers, so a keeper now uses it whenever no rejoin or plan has begun within 3 s. After a power cut there is no proof, and the member still waits for the link.

**Test.** `test_lf2_*` in `tests/ledger/test_witness.py`. The proof of the supervisor has no test with a broken link.

**Cost.** Such a restart holds records up for those 3 s and an election.
