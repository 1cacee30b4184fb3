# CO8: on a modest link, `replay` called sound samples missing

**Found by** the model that tested the core.

**How it showed.** At 1.5 Mbit/s, a replay of two minutes failed with no answer from three stores.

**Cause.** That of [CO6](co6-slow-store-never-copies.md).

**Fix.** The same.

**Test.** `test_an_answer_may_take_longer_than_a_store_may_be_silent` in `tests/archive/test_slow_links.py`.

**Cost.** As for CO6.
