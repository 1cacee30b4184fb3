# ST29: a batch that was written during read errors could not be salvaged

**Found by** an earlier tester, a model, as a lead. The model that fixed it reproduced it in a test.

**How it showed.** While a log's start could not be read, batches were written after a new random separator. Only the index found them, so a rebuild of the index lost that copy.

**Fix.** The separator is then read from before the last batch. If that fails too, the write is refused, and the area tries again.

**Test.** The last in `tests/archive/store/test_read_errors.py`.

**Cost.** A store takes no samples for a slot of which it can read nothing.
