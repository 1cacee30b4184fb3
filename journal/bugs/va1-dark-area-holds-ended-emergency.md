# VA1: a dark area holds an ended emergency

**Found by** the model that tested the fixes to the alarms.

**How it showed.** Eight areas (f = 0) swung by 80 mHz, and one lost its stream in mid-swing. The seven others saw the swing stop, but `/v1/swings` still said `emergency` 68 s later. Release 0.7.0 cleared it after 34 s. By the code, it stays until it lapses, after 30 to 40 minutes.

**Cause.** `Absence.unheard` in `alarms/absence.py` gives no verdict once more than f witnesses are lost, however many like ones are heard.

**Fix.** The witnesses that saw the swing at a like size, and then saw it stop, speak for the lost ones if they outnumber them by more than 2f. So most of the honest witnesses must have seen it stop, and LY2 stays fixed.

**Tests.** `test_va1_*` in `tests/alarms/test_evidence.py`.

**Cost.** A swing that goes on only in a dark minority of its witnesses loses its alarm, as it already did in up to f of them. The `unseen` alert names those areas.
