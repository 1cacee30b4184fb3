# OP5: `status --wait` let stores retire that held the only copies

**Found by** the model that tested the operator's tools.

**How it showed.** Three of six stores got the role `retiring-store`, and the other three missed the new bundle. `status --wait` succeeded at once, and one area's samples went with the three.

**Cause.** Each store said that it had caught up, but under its own idea of which stores retire.

**Fix.** Stores tell each other their `retiring` setting, and act on the union, so a store that missed the bundle takes over all the same. `status --wait` fails while a store does not know of a retirement that the operator's bundle names. From a retiring store, repair copies even what exceeds an area's share, which it would otherwise skip and still call caught up (ST17).

Failing until every store has the new bundle was considered. It would stop the manual's loop at its first machine.

**Test.** `test_a_store_is_cleared_for_removal_only_once_the_others_have_its_samples` in `tests/archive/test_changes.py`.

**Cost.** The loop must begin with a store's machine. An area that missed the bundle still sends to a retiring store, from which the others copy about 2 s later.
