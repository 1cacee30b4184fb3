# DR8: a damaged copy in force stops `node`, although a sound bundle lies beside it

**Found by** the model that reviewed the design of 0.7.0.

**How it showed.** `node` ended in a traceback after one bit of `in-force/machine.bundle` had changed.

**Cause.** The copy was never verified, and the sound bundle was judged against it.

**Fix.** The copy has a checksum, and is verified as a new bundle is. If it is damaged, the files that were unpacked from it stand in, so that an old bundle is still refused. If both are damaged, the machine takes any sound bundle, as a new one does.

**Test.** `test_dr8_*` and `test_no_order_of_bundles_*` in `tests/cluster/test_new_settings.py`.

**Cost.** The copy has a new format. That of 0.7.0 opens. 0.7.0 takes the new one for no copy.
