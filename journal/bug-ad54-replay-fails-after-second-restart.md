# AD54: replays fail if one store restarts while another is down

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A replay of a span that reaches beyond the acknowledged samples fails, although every sample is on the stores that run. A gateway answers 503.

**Cause.** A store that has not caught up cannot vouch that nothing else was acknowledged, for the same reason as in [AD51](bug-ad51-second-restart-stops-the-ledger.md).

**Fix.** Before a reader shows a range, it gives it to the stores of all but one machine, which it has just heard from anyway. Of any two stores that vouch, one so has it. A store that starts while one machine is down therefore vouches once it has the ranges of two that do, on different machines. Its own disk may be old or empty.

**Still open, and no fix is possible.** With three stores, or if two of four restart together, only one can vouch, and it may be the one that missed a range. The others cannot tell their disks from older copies, so 503 is the only right answer. If a store refuses the write, a range is still shown once it is on two machines, and the stores pass it on within a second.

Take stores A to D, with A down, and B and C just restarted. In one history nothing else happened. In another, D was cut off while A, B and C took more samples and showed their range, and B and C came back on older copies of their disks. B, C and D hold the same ranges in both. A reader that answers in the first hides an acknowledged range in the second. With three stores, B alone does that. A lease does not help, since D cannot tell a peer that is down from one that it is cut off from.

**Tried.** Letting a store vouch on the word of one other made the expected failure pass, and made `acknowledged` leave out 4 s that it had shown, with no error. `test_stores_that_restart_together_*` in `tests/archive/test_faults.py` is that second history.

**Test.** `test_a_store_that_restarts_while_another_is_down_vouches_again` and the next in `tests/archive/test_faults.py`. `test_ad54_*` in `tests/known/test_admitted_storage.py` shows what is open.

**Cost.** `acknowledged` may wait for the sync of one more store. `Polled` has a new field.

**Checked** by a model that did not write this. The argument holds where the stores have no evidence beyond their disks and one another, as after reboots with no quorum. After a mere restart of the process, a mark that the supervisor kept would show that the disk is not old. That has not been built.
