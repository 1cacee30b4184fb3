# OP24: the original cluster answered for a restored folder

**Found by** the model that tested the operator's tools.

**How it showed.** `status`, `audit` and `replay` on a restored folder of `up` succeeded while none of its nodes ran, so a useless backup looked sound. The copy could not be started beside the original.

**Cause.** A copy has the original's addresses and keys.

**Fix.** A command refuses a stopped folder of `up` whose addresses another supervisor holds, which covers a copy made with `cp` too. If the original runs during `restore`, the copy gets addresses of its own. It keeps them otherwise, since clients may name the second gateway's address.

**Test.** `test_op24_*` in `tests/cluster/test_one_server.py`.

**Cost.** None.
