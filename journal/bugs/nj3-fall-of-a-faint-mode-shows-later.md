# NJ3: a fall of a mode that is not the most widely seen reads as safe for longer

**Open.** **Found by** the model that fitted the ambient networks.

**How it shows.** Such a mode is falsely safe for a mean of 31 to 42 s, against 25 s.

**Cause.** The training's days always sink their most widely seen mode, and the interval's network has learned that. A faint mode also gives less evidence.

**Tried.** [Sinking any mode](../ambient-recovery.md#what-lost) took 42 s to 36 s. Those weights were worse elsewhere.

**Test.** `test_nj3_*` in `tests/known/test_ambient.py`.
