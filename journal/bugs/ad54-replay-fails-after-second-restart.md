# AD54: replays fail if one store restarts while another is down

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A replay of a span that reaches beyond the acknowledged samples fails, although every sample is on the stores that run. A gateway answers 503.

**Cause.** A store that has not caught up cannot vouch that nothing else was acknowledged, for the same reason as in [AD51](ad51-second-restart-stops-the-ledger.md).

**Fix.** Before a reader shows a range, it gives it to the stores of all but one machine, which it has just heard from anyway. Of any two stores that vouch, one so has it. A store that starts while one machine is down therefore vouches once it has the ranges of two that do, on different machines. Its own disk may be old or empty.

**Fix for a restart of the process.** A store that vouches keeps a digest of all its ranges in memory that it shares with its supervisor (`archive/store/legacy.py`). The next process vouches if its disk has ranges with that digest, once it has heard from all but one machine.
Such a store cannot be told from one that was only paused, which has always gone on vouching:

1. Each write replaces the digest before it returns, and so before anyone is told of it. During the commit, the digests from before and after it both stand. Either set of rows has all that was confirmed.
2. A new process withdraws the digest before it serves, and puts it back only if it matches. So none outlasts a process that did not keep it up, which was the mistake in [LG52](lg52-two-proofs-of-one-stop.md).
3. A store that sets its ranges aside as damaged withdraws it too.

The digest is of the rows, and not of the files' times as for a keeper's crash. So it also tells a copy that was written over the files before the process died, and the supervisor need not look at the disk. Any error in keeping it up makes it match nothing.

**Measured** on three machines on loopback, of which one was killed. After each of 15 restarts of one or both of the other stores' processes, `acknowledged` answered again within 2.3 to 4.6 s. Without the digest, it stayed at 503 after both of two.
It rightly stayed at 503 for a disk that was emptied, one that was replaced by an older copy, and one that was overwritten with an older copy before the kill. None of 858 answers lacked a range that had been shown.

**Still open after a restart of the machine or of the supervisor. The stores alone cannot mend that.** With three stores, or if two of four restart together, only one can vouch, and it may be the one that missed a range. The others cannot tell their disks from older copies, so 503 is the only right answer. If a store refuses the write, a range is still shown once it is on two machines, and the stores pass it on within a second.

Take stores A to D, with A down, and B and C just restarted. In one history nothing else happened. In another, D was cut off while A, B and C took more samples and showed their range, and B and C came back on older copies of their disks. B, C and D hold the same ranges in both. A reader that answers in the first hides an acknowledged range in the second. With three stores, B alone does that. A lease does not help, since D cannot tell a peer that is down from one that it is cut off from.

**Tried.** Letting a store vouch on the word of one other made the expected failure pass, and made `acknowledged` leave out 4 s that it had shown, with no error. `test_stores_that_restart_together_*` in `tests/archive/test_faults.py` is that second history.

**Tried: a digest in the ledger.** Each restarted store was given the digest that it had noted earlier, as a ledger would give it from a note every few seconds. That answered in the first history. In the second, `acknowledged` left out 4 s that it had shown, with no error. Those were a backlog from 200 s before the note, so a store cannot even vouch for the times before its note.
A sound note must be withdrawn before the store's next write, or be written before a range is shown. Storing, or `acknowledged`, would then stop whenever the ledger does, and the same faults usually stop it. A note at an orderly stop, which the next start withdraws, would limit that to stores that start without a ledger. It was not built.

**Test.** `test_a_store_that_restarts_while_another_is_down_vouches_again` and the next in `tests/archive/test_faults.py`. `tests/archive/store/test_legacy.py` has the restart of a process, on the same disk and on others. `test_ad54_*` in `tests/known/test_admitted_storage.py` shows what is open.

**Cost.** `acknowledged` may wait for the sync of one more store. `Polled` has a new field. A store reads all its ranges once or twice more at its start, and hashes each row that it adds or removes. Extending the ranges of 1,000 areas took 14 to 16 ms of processor time in place of 13, and reading 101,000 rows took 0.3 to 0.5 s. No message or stored format changes.

**Checked** by a model that did not write this. The argument holds where the stores have no evidence beyond their disks and one another, as after reboots with no quorum. The fix for a restart of the process came from that check.
