# JS41: a flipped index key hides a served record

**Found by** the model that read the journal for admitted flaws, and reproduced by the model that checked clients' requests against every promise.

**How it showed.** One bit of an index key was flipped, and that etcd restarted. A served record answered 404, and `/v1/windows` left it out with 200. With another machine down, that went on for 10 s.

**Cause.** `Ledger._locate` in `ledger/client.py` believes one member that a key is absent. A member that cannot rejoin goes on answering after its keeper has found the damage.

**Fix.** It is open. Let two members agree before a window that the head has passed is called absent.

**Test.** `test_js41_*` in `tests/known/test_records_members.py`.
