# ES25: a tone that swells and fades every 15 to 30 s is published as a mode

**Found by** the model that tested the fixes of the estimates.

**How it shows.** A tone of 8 to 20 mHz lay between two modes, and its size swung by 80% every 15 to 30 s. With `analyze`, it was published as a natural mode on 4 seeds of 12: as 6.8 ± 1.6% after a fault that came 95 s later, and once as 6.5 ± 1.2% before any fault. Those 4 seeds had 9 modes that did not exist. With a steady tone, they had none. Release 0.5.0 has it too, with 11 such modes on those seeds.

**Cause.** It is not confirmed. `tones.with_suspicion` takes any reading over 3% for a ringdown, since the fix of ES17, and a tone that fades this fast reads so.

**Open.** No fix has been tried.

**Test.** `test_es25_*` in `tests/known/test_estimates_after_fixes.py`, which is expected to fail.
