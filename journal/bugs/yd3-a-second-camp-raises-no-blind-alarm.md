# YD3: a true second camp among repeated faults raises no `blind` alarm

**Found by** the model that tested the third fixes to damping and swings.

**How it shows.** Seven of 20 areas forged 9% for a mode of 2 to 4%, with a fault every 24 s. Every window was refused, and the swing had its alarm. But on 5 of 5 grids nothing said that the monitor was blind, as 0.7.0 did.

**Cause.** Since the fix of JE12, divided votes in the first 12 s after a fault give `too_uncertain`. Only 18 or 19 of 41 windows then say `second_camp`, and `blind` needs 20 of 30.

**Fix.** It is open. JE12's fix is kept, as that bug blames honest areas and needs no liar. Untried: excuse no camp while one was named in a long span within the last minute.

**Test.** `test_yd3_*` in `tests/known/test_many_forgers.py`.
