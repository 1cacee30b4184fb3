# LG17: one flipped bit in a record's key kept a restarted member out

**Found by** the model that tested the ledger's fixes.

**How it showed.** With a bit flipped in the prefix of a record's key on the leader, a restarted follower made 23 copies in 75 s and never voted. The fix of LG7 brought this in.

**Cause.** A running etcd finds a pair through its index in memory, and returns the damaged key. Readers looked only at the key's digits, so the leader passed its check. A learner builds its index from the file, and lacked the record. Its keeper then chose the leader as the sound member.

**Fix.** A reader checks the whole key. After a damaged copy, the keeper also tries the other voters before the leader, as some damage shows only in a copy of the file.

**Test.** `test_a_damaged_key_of_a_record_is_found` in `tests/ledger/test_damage.py`. No test shows the order of the voters by itself.

**Cost.** A learner whose own disk damages every copy now moves the lead at each attempt. That was not measured.
