# NJ11: an honest area is excluded for a poor reputation

**Found by** the model that read the journal for flaws that had no id.

**How it shows.** With no fault, a record lists an area as excluded. On 100 new core grids, that was 0.03% of the honest areas' windows. Its votes and warnings still count.

**Cause.** Two fits that calm a mode exclude an area. Successive windows share nine tenths of their samples, so one chance error counts twice. This is from reading the code.

**It is open, and no fix was tried.** Counting each ringdown once would name no forger before its second ringdown, where the goal is five windows. [The trials of the limits](../reputation.md) show that trade.

**Test.** `test_nj11_*` in `tests/known/test_ringdowns.py` is expected to fail.
