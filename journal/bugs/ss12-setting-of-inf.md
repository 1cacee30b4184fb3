# SS12: a setting of `inf` left a folder that no command opened

**Found by** the model that ran the stress test.

**How it showed.** `large_swing_mw = inf` was accepted, and every later command stopped at `cluster.json`. In a named mode, it silently became the default threshold.

**Cause.** JSON has no `inf` or `nan`, so they were saved as `null`.

**Fix.** The description is refused before anything is saved, with the setting's name. So are a negative wait for samples, and ledger settings with which etcd does not start. The check is not in the settings' types, so a folder that was saved with an odd value still opens.

**Test.** `test_ss12_*` in `tests/cli/test_init.py`.

**Cost.** None.
