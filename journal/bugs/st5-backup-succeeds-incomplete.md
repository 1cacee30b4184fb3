# ST5: `backup` succeeded although the backup was incomplete

**Found by** the model that reviewed the storage code.

**How it showed.** It exited with 0 with a damaged sealed file in the backup, after the stores had been silent for a held slot, and with `--held-only` when an event's samples were lost.

**Cause.** It trusted what earlier runs had written, took silence for an empty listing, and checked only unexpired ranges.

**Fix.** Every run reads every sealed file and every batch of the backup, and fetches again what is damaged. A listing fails if two independent stores are silent. Held ranges are checked too ([ST12](st12-cut-off-replay-looks-whole.md)). The run ends by writing a checklist with a checksum, which later runs and `restore` compare with.

The leads on `backup` are fixed with it. The configuration and keys are replaced one whole file at a time, and include the files that `[gateway]` names. A store that hangs is no longer waited for in every slot of every area. The list of holds needs an answer from enough stores. A backup still takes over the release of a hold, as it restores the cluster as it was.

A liar can acknowledge samples that it never sent, which fails every backup while they are kept. So that revoking it ends this, such held spans of an area that has left are a warning.

**Test.** `tests/cluster/test_backup_faults.py`.

**Cost.** A backup has a new file, `archive/checklist`. The other files keep their format. Each run reads the whole folder. After a restore from `--held-only`, `acknowledged` shows the held spans until they pass the retention time.
