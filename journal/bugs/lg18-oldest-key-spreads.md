# LG18: a damaged key of etcd's oldest record spread to every member

**Found by** the model that tested the ledger's fixes.

**How it showed.** After one flipped bit and a rolling restart, no member had record 1, and `audit` and `backup` failed for good.

**Cause.** As in [LG17](lg17-damaged-key-blocks-rejoin.md), the leader passed its own check. The learner lacked the record, but took any records before its oldest for sealed.

**Fix.** The whole key is checked. And unless the catalogue ends just before a copy's oldest record, the keeper asks the other members for the record before it. If one has it, with the right hash, the copy is damaged. The catalogue alone cannot decide, since records leave etcd before their segment is listed.

**Test.** `test_a_damaged_key_of_a_record_is_found` in `tests/ledger/test_damage.py`.

**Cost.** One more read for each check of a whole copy, and one to each other member while a segment is unlisted.
