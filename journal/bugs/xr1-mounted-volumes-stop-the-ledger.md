# XR1: a centre that first started with its volumes unmounted stops the ledger once they are mounted

**Found by** the model that tested the fixes to the ledger.

**How it shows.** With no witness, the second centre started after a power cut with its `data` volumes unmounted, and rejoined on the empty folders. It was stopped, and started again on its volumes. With all four machines running, no record came in 80 s. The keepers kept restarting etcd, and spoke of disks beyond repair. Stopping that centre and promoting the first ended it, and nothing was lost. Before [PR3](pr3-empty-centre-does-not-rejoin.md)'s fix, the keepers waited for the volumes and then went on by themselves.

**Cause.** `start_beside_empty_centre` in `ledger/first_centre.py` gives the empty members new identities, so the volumes hold members that were removed. `decide` in `ledger/gate.py` then sees three logs of one ledger and plans a restart, though only two of the four voters are among them. `_lack_one_voter` covers one missing voter, not two, and PR3's rule covers empty disks, not those of removed members.

**Fix.** The fix of PR3 is undone, since that bug is the lesser.

**Test.** It has none of its own, as the code that it needed is gone.
