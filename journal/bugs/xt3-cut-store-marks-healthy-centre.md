# XT3: a store that was off the network marks the healthy centre as behind

**Found by** the model that tested the later fixes to the stores.

**How it shows.** One machine of the main centre was cut off from all others for 8 s. In two of four such cuts, its store marked the backup's on its return. The main centre was then lost. The backup had every sample, but acknowledged none in the 44 s of the case, and `acknowledged` answered 503.

**Cause.** As in RB7, whose fix discounts only the time in which the store's process stood still. `Marks._is_left_alone` still counts the time in which the store could not reach its ledger either, and the ledger may answer before the other stores do.

**Fix.** A store that has had no ledger for 5 s listens for another 5 s before it marks anyone. An election is shorter, so the loss of a centre with a witness costs no more. After a promotion, acknowledgements resume 5 s later.

**Test.** `test_xt3_*` in `tests/ledger/test_centres.py`.
