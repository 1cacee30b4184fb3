# AD60: etcd's own archive and the Arm build have never been run

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** No fault has been seen. These ways of installing have never been tried, so a fault in them would be found first by a user.

**Narrowed.** The systemd units were on this list, and [have now been run](../release-0.7.0.md#under-systemd). Their containers could not limit memory or tasks, so `OOMPolicy`, `TasksMax` and the manual's `CPUWeight` were not put to work.

**Open.** The machine at hand is x86-64, and has no way to reach etcd's releases.

**Test.** There is none, as there is no wrong behaviour to assert.
