# CL61: lines named `L1 I1` to `L3 I1` were taken for one line's phases

**Found by** a model that tested the clients and connectors.

**How it showed.** A swing of 60 MW on `L2 I1` got no notice.

**Cause.** A whole set of marks counted as phases, although the rest of each name gave the component.

**Fix.** A plain mark names a place if a component follows it, unless it comes after `PHASE`.

**Test.** `test_cl61_*` in `tests/phasor/codec/test_components.py`.

**Cost.** Without CFG-3, phases that are named in this way count as three lines.
