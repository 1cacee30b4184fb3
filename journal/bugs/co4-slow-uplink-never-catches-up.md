# CO4: after a cut, an area on a modest link fell behind for good

**Found by** the model that tested the core.

**How it showed.** On a link of twice its need, an area had 13% and 33% of its samples acknowledged 150 s after a cut of 60 s, and the shares were falling.

**Cause.** Twenty batches went out at once. Each then went to every store, and again every 5 s on the same link.

**Fix.** A batch goes once on each link, and again only after a refusal, or when the store has answered much later ones. A link gets a batch only when the kernel has sent nearly all of the last one, and new samples go first. A spare store is asked only when too few homes are at work on the batch. A window that adapts to the answers' delay was considered, but it cannot tell a slow link from a slow disk.

A lead nearby was real too: one failed read deleted a spooled batch. It is now kept until reads have failed for a minute.

**Test.** `tests/archive/test_slow_links.py`. On separate processes, with one and a half times the rate that it needs, an area had caught up 120 s after a cut of 60 s. It was silent in 1 of 71 windows meanwhile, on a busy machine.

**Cost.** The first version counted bytes in flight as well, which caused [CO11](co11-distant-area-never-catches-up.md).
