# QB15: a person who leaves a group keeps its role

**Found by** a model that tested the sign-in. Their session keeps its role until it ends, or until `token revoke`.

**Cause.** The groups are read only at sign-in. Later checks ask only whether the account still exists.

**Open.** Read the groups again at each check, where the provider gives them.

**Test.** `test_qb15_*` in `tests/known/test_groups.py`.
