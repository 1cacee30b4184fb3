# CL62: `N BUS V1` and `S BUS V1` were taken for neutral and phase B

**Found by** a model that tested the clients and connectors.

**How it showed.** 400 MW read as -241 MW, and a swing of 60 MW as 30.

**Cause.** The letters N and S made a family of components, so the voltage was paired with `IB`.

**Fix.** As for CL61. N and S alone are no family either.

**Test.** `test_cl62_*` in `tests/phasor/codec/test_components.py`.
