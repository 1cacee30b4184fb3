# OU14: whole powers are called missing

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** For a file of only MW or kV, `analyze` said that every station was missing.

**Cause.** That line looked at frequencies only.

**Fix.** It leaves out stations that have no frequency channel.

**Tests.** `test_ou14_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
