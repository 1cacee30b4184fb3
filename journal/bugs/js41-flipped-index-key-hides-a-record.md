# JS41: a flipped index key hides a served record

**Found by** the model that read the journal for admitted flaws, and reproduced by the model that checked clients' requests against every promise.

**How it showed.** One bit of an index key was flipped, and that etcd restarted. A served record answered 404, and `/v1/windows` left it out with 200. With another machine down, that went on for 10 s.

**Cause.** `Ledger._locate` in `ledger/client.py` believes one member that a key is absent. A member that cannot rejoin goes on answering after its keeper has found the damage.

**Fix.** Two members must agree on every read of the index, which replaces the second attempt after a failed check. Asking twice only for a hole would have missed a hidden revision, or the last window of a list. Reading at one fixed revision would have raced with compaction. The cost is that a lookup asks every member, and answers 503 if it reaches only one.

**Test.** `test_js41_*` in `tests/ledger/test_damage.py`.
