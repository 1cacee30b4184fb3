# XK4: a tone is given as a healthy mode's damping

**Found by** the model that tested the fixes to kinds of swings and to withholding.

**How it shows.** While a plant forced a mode of 5.8%, `/v1/modes` gave that natural mode a current range of -0.13 to 0.18%, and the tone took its name. Release 0.7.0 listed the two apart.

**Cause.** `_withheld` in `gateway/modes.py` passes on the range of a `steady` entry. `Recent._keep_warnings` also keeps a tone's first range once it has been certified as forced.

**Fix.** A steady swing's range is no mode's answer, and the swing takes no mode's name. A forced or steady reading drops the earlier warnings at its frequency, unless they showed a decay or a fall.

**Rejected.** A steady swing may be the mode itself with no damping, so leaving the old safe figure current could be quietly wrong. It is marked as not current.

**Cost.** A healthy mode has no current answer beneath a tone that is not known to be forced. A window that cannot tell the swing as steady, as when a tone starts or stops, still gives the mode its withheld range and warning.

**Tests.** `test_xk4_*` in `tests/gateway/test_modes.py` and `tests/events/test_account.py`.
