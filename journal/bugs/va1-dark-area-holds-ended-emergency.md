# VA1: a dark area holds an ended emergency

**Found by** the model that tested the fixes to the alarms.

**How it showed.** Eight areas (f = 0) swung by 80 mHz, and one lost its stream in mid-swing. The seven others saw the swing stop, but `/v1/swings` still said `emergency` 68 s later. Release 0.7.0 cleared it after 34 s. By the code, it stays until it lapses, after 30 to 40 minutes.

**Cause.** `Absence.unheard` in `alarms/absence.py` gives no verdict once more than f witnesses are lost, however many like ones are heard.

**Fix.** It is open. It came with the fix of LY2, which stays because the old bug hid a real danger: an alarm could end while its swing went on unheard.

**Test.** `test_va1_*` in `tests/known/test_alarms_raised_and_ended.py` is expected to fail.
