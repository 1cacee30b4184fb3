# LS4: a store confirmed batches into deleted files

**Found by** the model that tested the stores.

**How it showed.** Its `samples` folder was deleted while it ran. It named no problem, and samples that it confirmed were on one disk only.

**Cause.** Before each answer, a store looked only whether its `lock` was still in place.

**Fix.** It looks for `samples` and `sealed` too. If either has gone, it stops without answering, is started again, and copies what it lacks.

**Test.** `test_ls4_*` in `tests/archive/store/test_room.py`.
