# AD58: on one server, acknowledged samples do not survive its disk

**Open for a server with one disk, where no fix is possible:** whatever is written only to a disk goes with it. `up --streams --store-disks` now gives each store its own, and `up` and `status` say whether the stores share one. The ledger's members stay in the cluster's folder. The tests are in `tests/cluster/test_store_disks.py`.

**The two attempts.** The first was to refuse to acknowledge on one disk, or to say what an acknowledgement is worth. Refusing saves no sample, so `acknowledged` says `"machines": 1`. The second is `--store-disks`, which removes the loss wherever a second disk exists.

**Why nothing else can work.** An acknowledgement says that the bytes can be read after the fault. After the loss of a server's only disk and a restart, nothing that the server wrote exists, and PMUs do not send a frame again. Any remedy must put the bytes on other hardware, and that is a second disk or a second machine. Both are supported.

The rest of this file is as of release 0.8.0.

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Samples are acknowledged with all their copies in one folder. When that is lost, a replay gives nothing.

**Cause.** `up` keeps every store on one disk, and treats each as a machine of its own.

**Open.** No fix is possible with one disk: whatever is written only to it is gone with it. Refusing to acknowledge there would end replays' guarantees against crashes and damaged files, and save nothing. With several disks, each `data/store-N` can be a symbolic link to one of its own, and the loss of one disk then loses nothing. The manual now says both.

**Fix, in part.** `acknowledged` gives `machines`, the fewest that hold each sample, which is 1 if all stores are on loopback addresses. `test_ad58_*` in `tests/archive/test_sites.py` has that.

**Test.** `test_stores_whose_folders_link_to_other_disks_survive_the_loss_of_one` in `tests/archive/test_faults.py`. `test_ad58_*` in `tests/known/test_admitted_storage.py` is expected to fail.
