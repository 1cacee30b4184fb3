# CL73: `IA_U1`, `IB_U1` and `IC_U1` were three lines

**Found by** a model that tested live streams after the fixes of CL54 and CL61 to CL63. No release had this bug.

**How it showed.** Two units of 400 MW read as six lines, two of them with negative power.

**Cause.** `U1` passed for a voltage's component, which made places of the phases before it.

**Fix.** After a mark that follows a lone V, U or I, a `U` names a unit.

**Test.** `test_cl73_*` in `tests/phasor/codec/test_components.py`.
