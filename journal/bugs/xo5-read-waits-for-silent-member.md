# XO5: a read of the newest windows can wait 4 s for a silent member

**Found by** the model that tested the fixes to the operator's tools.

**How it shows.** One of three machines was off the network, and a second was 20 ms away. Of 274 requests to `/v1/windows` for the last minute, 5 took over 4 s, and the rest under 0.6 s. All got 200. By the code, such a read holds one of the gateway's places for bulk reads meanwhile, and a leader reads its recent records in the same way.

**Cause.** `Ledger._locate` now always uses `Etcd.agreed` in `ledger/etcd.py`. If a record lands between two members' answers, that waits out the third member before it asks again.

**Fix.** Two answers of different revisions are asked for again at once, and only the last try waits for every member.

**Test.** `test_xo5_*` in `tests/ledger/test_unheard_members.py`.
