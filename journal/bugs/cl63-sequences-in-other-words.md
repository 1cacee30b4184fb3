# CL63: `ZeroSeqV` was a station's voltage

**Found by** a model that tested the clients and connectors.

**How it showed.** Every line read 0 MW, and a swing of 60 MW got no notice.

**Cause.** A mark had to end a word, and the first voltage of unknown component was taken.

**Fix.** `PosSeq`, `PSEQ`, `PLUS` and their like are marks. Beside `V3`, `V2` is the voltage of `I2`.

**Test.** `test_cl63_*` in `tests/phasor/codec/test_components.py`.

**Cost.** Phases named `V1` to `V3` and `I1` to `I3` still count as three lines in a stream, each with the whole power.
