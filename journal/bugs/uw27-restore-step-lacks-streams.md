# UW27: the manual's step after a restore lacks `--streams`

**Found by** the model that tested as a user.

**How it showed.** The manual said to restore into a new folder and run `up --dir FOLDER`. For a cluster of real PMUs, that exited with 1 and asked for `--streams`.

**Cause.** `up` needs the file of streams at every start, and the manual's step left it out.

**Fix.** The step now names the option.

**Test.** `tests/cli/test_restore_step.py` runs the manual's command on a folder of real PMUs. It failed with the old step.
