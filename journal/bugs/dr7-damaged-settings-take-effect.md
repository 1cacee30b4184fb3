# DR7=JS4: a flipped bit in `cluster.json` takes effect

**Found by** the model that reviewed the design of 0.7.0, and by the one that read the journal for flaws.

**How it showed.** One bit turned an emergency limit of 3% into 1%, and another a `retention_s` of 600 into 60, under the same version.

**Cause.** The checksum covered only the version and the keys. The supervisor also followed any change of the unpacked file.

**Fix.** The settings are under the [one checksum](../live-settings.md#one-checked-ordered-thing). An unpacked file that changes is written again before the supervisor looks at it. A bundle of 0.7.0 is refused if its settings differ from those in force under the same version.

**Test.** `test_dr7_*` in `tests/cluster/test_new_settings.py`.

**Cost.** A bundle's `cluster.json` can no longer be edited by hand.
