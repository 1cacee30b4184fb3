# AD60: etcd's own build has never been run, and no cluster has run on Arm

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** No fault has been seen. These ways of installing have never been tried in full, so a fault in them would be found first by a user.

**Narrowed.** The systemd units were on this list, and [have now been run](../release-0.7.0.md#under-systemd). Their containers could not limit memory or tasks, so `OOMPolicy`, `TasksMax` and the manual's `CPUWeight` were not put to work.

The Arm build has now run under QEMU's emulation of single processes, as a Cortex-A72 with Debian 12's Python 3.11 and GCC.

| Trial | Result |
|---|---|
| `deploy/build-archive` | It compiled the C modules, and found an Arm wheel for every pinned dependency. |
| Installing that archive with no network | It worked. |
| `tests/native`, which holds the C kernels to numpy | All 923 quick tests passed. |
| `analyze examples/ringdown.csv.gz` | Its 26 records had the same reasons as on x86-64, and their 45 modes the same frequency and damping, to the last printed digit. |
| Debian's etcd 3.5.30 for Arm | It starts, and creates its files. |
| `up` with 4 areas | **No record.** QEMU 7.2 refuses the supervisor's `PR_SET_CHILD_SUBREAPER`. QEMU 11.1 allows that, but answers `TCP_INFO` with 4 bytes where Linux gives all that is asked for. The keepers then crash, and the areas and stores log errors. |

**Open.** A cluster on Arm needs a real machine, or an emulated kernel. Nothing is known of its speed there.
etcd's own releases cannot be reached from the machine at hand, so their hashes are still taken from a third party, and only Debian's build has run. The release archive packs the build that the tests ran.

**Test.** There is none, as there is no wrong behaviour to assert.
