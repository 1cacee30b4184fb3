# IN104: a table of three phases' angles had three areas for each station

**Found by** a model that tested the clients and connectors.

**How it showed.** Ten stations gave 30 areas.

**Cause.** Without frequencies, each angle was a sensor.

**Fix.** Each bus keeps its best component that is not constant.

**Test.** `test_in104_*` in `tests/phasor/readers/test_headings.py`.
