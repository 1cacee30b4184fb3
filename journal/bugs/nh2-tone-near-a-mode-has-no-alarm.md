# NH2: a tone near a mode raises no alarm

**Found by** a model that ran a generator which is held back from all tuning. It is **open**.

**How it showed.** A tone of 9 mHz near a mode went on for two minutes with no alarm, in one of three such cases. Release 0.8.0 raised one after 24 s. That case was not studied.

**Cases of that kind.** Twenty grids had a tone of 9 mHz within 8% of a healthy mode of 1 to 3 mHz rms. Two had no alarm for over a third of the two minutes, and all had one at some time. In one area alone, with the tone right on a mode of 3 mHz rms, 6 of 12 runs gave no warning. At 2 mHz rms, all 12 warned.

**Likely cause.** The mode's own swings move the tone's envelope and phase, so over 28 cycles it looks like a loud, healthy mode. It is not large, so no rule of size applies. This was not traced.

**Tried.** [New weights](../plain-rules-for-swings.md#new-weights) left as many seconds without an alarm. A steady phase over a minute or more would show the tone, and no input reaches back so far.

**Test.** `test_nh2_` in `tests/known/test_swings_missed_or_doubled.py`.
