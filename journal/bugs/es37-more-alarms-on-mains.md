# ES37: the mains recordings raised two more alarms than 0.5.0

**Found by** the models that fixed the estimates, as they compared releases.

**How it shows.** The 2016 Signal Processing Cup's `Test_32` raises 5 alarms, where 0.5.0 raised 3. With `Test_1` and `Test_53`, which are unchanged, that is 7 for 5.

**This is no bug, as both swings are in the samples.**

| Alarm | What a plain spectrum of the frequency shows |
|---|---|
| An alert at 498 s: sustained, 4.28 Hz, 19.8 mHz | A line at 4.28 Hz of 17 to 19 mHz, over a floor of 1 to 2, in every 10 s from 440 to 540 s. 0.5.0 raises an emergency for the same tone earlier on, and misses it here. |
| An emergency at 332 s: growing, 0.14 Hz | The swing at 0.14 Hz rises from 47 mHz at 325 s to 75 mHz at 341 s, and is down to 38 by 349 s. The notices of 0.5.0 rise from 44 to 82 mHz too. |

The second is a swell that passes, like the one at 96 s for which both releases raise an emergency. Nothing at 332 s says that it will pass. Nobody has published what this grid did.

The alert of `Test_53`, for wander at 0.03 Hz, was false in both releases. A fix of AD18 ended it, but was undone ([ES61](es61-slow-swing-loses-its-alert.md)).

**Check.** `bench mains` on those three files prints the alarms. A second model checked this argument, and it holds.
