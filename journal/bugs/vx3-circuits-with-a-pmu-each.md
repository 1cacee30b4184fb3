# VX3: circuits with a PMU each

**Found by** the model that tested the second fixes.

**How it shows.** Without `lines`, if each parallel circuit has its own PMU, the source goes unnamed, or an area of transit is named.

**Cause.** UW12's fix adds up only one PMU's terminals.

**Fixed: the wrong name.** An area now says which of its flows are metered at one bus, by their voltages' angles. An area that nobody corroborates must still lead when all that arrives at one of its buses is added up. That can only lower its supply.

**Open: the missing name.** Three PMUs at one bus that each read a third of the energy may be on three like circuits, or be three devices on one line. Their samples are the same, to within a transformer's error. In the first case their area is the source, and in the second the next area is. So nobody is named unless `lines` says which it is. Circuits of unlike power could be told apart, which was not built.

**Cost.** One byte for each flow, which 0.7.0 ignores. On seeds 9510 to 9539 of `bench sources`, the same 272 of 360 windows were named without `lines`, and none wrongly. Release 0.7.0 names 282.

**Tests.** `test_vx3_*` in `tests/estimator/certify/test_sources.py`, and for the open part in `tests/known/test_rarer_forms.py`.
