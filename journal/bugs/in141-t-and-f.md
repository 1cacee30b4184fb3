# IN141: a flag written as `t` lost the whole file

**Found by** the model that tested the second fixes of the inputs. IN98's fix caused it.

**How it showed.** With `data_valid` as PostgreSQL exports it, all 21 windows had too few areas.

**Cause.** That column is now read as a quality, and an unknown word counts as bad.

**Fix.** `t` and `f` are read as `true` and `false` are.

**Test.** `test_in141_*` in `tests/phasor/readers/test_plain_tables.py`.

**Cost.** None.
