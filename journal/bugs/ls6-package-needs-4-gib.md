# LS6: a gateway with under 4 GiB free refuses every package

**Found by** the model that tested the stores.

**How it showed.** On an empty disk of 4.2 GB, a package of under 1 MB got 422, "too little room".

**Cause.** `_pack` in `gateway/report/package.py` compares with `reserve_bytes` itself, while the stores leave at most a twentieth of a disk.

**Fix.** It leaves the same reserve as the stores, by `room_bytes`.

**Test.** `test_ls6_*` in `tests/gateway/api/test_package_room.py`.
