# ST16: a range is acknowledged without a late stream's frames

**Found by** the model that reviewed the storage code.

**How it shows.** A span can be acknowledged before a late stream's frames are stored, and a late stream can leave a false gap.

**Cause.** The packer goes by the median of its streams, which of two is the slower, and a late stream has no claim until its frames are packed.

**Open.** No fix has been tried.

**Test.** `test_st16_*` in `tests/known/test_samples.py`, which is expected to fail.
