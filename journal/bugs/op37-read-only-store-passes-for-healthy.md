# OP37: `status --wait` passed while a store's volume was read-only

**Found by** the third tester of the operator's tools, a model.

**How it showed.** One of three stores stored nothing more, and `status --wait` said that the cluster was healthy. The manual's loop then stopped another machine, and nothing could be acknowledged until it was back.

**Cause.** A store that could not save another's ranges kept that one's last good poll. It had copied everything up to that poll, so it counted as caught up for ever. By the code, a retiring store could have been cleared for removal in the same way.

**Fix.** A store has not caught up with one whose last ranges it could not save. It goes by the newest poll meanwhile, so once its disk works again it must first copy what it missed. One that cannot write only its samples already failed to copy them, and so was not caught up.

**Test.** `test_op37_*` in `tests/archive/test_changes.py`.

**Cost.** None. A read-only disk is noticed only at a write, so not while no area sends samples.
