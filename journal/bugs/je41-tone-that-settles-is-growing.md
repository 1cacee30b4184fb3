# JE41: a steady tone that switches on near a mode is called growing

**Found by** a model that read the journal and the manual, and then tried it. It is **open**.

**How it shows.** A tone of 12 mHz starts within 0.06 Hz of a healthy mode. On 6 of 12 grids it raises "Growing oscillation" 13 to 20 s later.

**Cause.** The mode takes some seconds to follow the tone, and one exponential is fitted to that rise.

**Tried.** Asking that the newest half of the trend have half of its growth. That left 4 of 12 grids, on three of which the swing was still rising, at 7 to 11 mHz. So few grids cannot tell that from chance, and the rule was not kept.

**Test.** `test_je41_` in `tests/known/test_swings.py`.
