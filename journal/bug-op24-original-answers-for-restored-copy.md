# OP24: the original cluster answers for a restored folder

**Found by** the model that tested the operator's tools.

**How it shows.** Commands on a restored folder of `up` are answered by the original cluster, so a useless backup can look sound.

**Cause.** `restore` copies the original's subnet and keys, and no command checks that this folder's nodes are the ones that run.

**Open.** No fix has been tried.

**Test.** `test_op24_*` in `tests/known/test_up.py`, which is expected to fail.
