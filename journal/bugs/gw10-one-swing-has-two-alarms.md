# GW10: one forced swing has two alarms

**Found by** the model that reviewed the gateway's code.

**How it showed.** One forced swing can have two alarms.

**Cause.** An alarm takes the frequency of the largest notice, and the judge matches alarms by that alone.

**Fix.** For 20 s after a tone was certified, its swing and its alarm have the certified frequency, and notices that are the same swing go to it first. A certified tone takes over an
alarm beside it that rough notices raised, if those have stopped and the tone's level is as high. If that alarm was acknowledged, it must be again.

**Test.** `tests/alarms/test_one_swing.py`.

**Cost.** The alarm of a tone that wanders lags by up to 20 s while the tone is not certified.
