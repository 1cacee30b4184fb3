# JE22: a small island near the grid's frequency is confirmed late

**Found by** a model that read the journal. The tester of clients and connectors, a model too, reproduced it.

**How it shows.** Two of ten areas ran 30 mHz off. Their notice was confirmed after 38 s. At 60 mHz, the emergency came after 22 s.

**Cause.** Within 40 mHz, an island of up to 2f areas must stray for nine windows, so that a clock which goes wrong is not confirmed (AL30, ES63).

**Fix.** It is open, and none has been tried.

**Test.** `test_je22_` in `tests/known/test_swings.py`.
