# AD60: the systemd units, etcd's own archive and the Arm build have never been run

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** No fault has been seen. These three ways of installing have never been tried, so a fault in them would be found first by a user.

**Open.** None of them could be run. The machine at hand is x86-64, has no way to reach etcd's releases, and was not started by systemd (`systemctl is-system-running` says `offline`). `systemd-analyze verify` finds nothing wrong with either unit, except that the program is not installed in `/opt`.

**Test.** There is none, as there is no wrong behaviour to assert.
