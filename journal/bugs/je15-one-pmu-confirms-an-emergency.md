# JE15: with under ten areas, one faulty PMU raises a confirmed emergency

**Found by** a model that read the journal and the manual, and then tried it.

**How it shows.** One PMU of nine areas oscillated by 30 mHz, and raised a confirmed emergency within 18 s, on 3 of 3 grids.

**Cause.** The default hostile budget is then 0, so one witness confirms. A PMU that oscillates gives the same samples as a plant that does.

**Fix.** It is open, and none has been tried. Asking for two witnesses would also lower the alarm of a plant that truly swings alone.

**Test.** `test_je15_` in `tests/known/test_swings.py`.
