# CT6: a table of MW alone is played as no frames

**Found by** the tester of streams and recordings, a model.

**How it showed.** Every window was `too_few_areas`.

**Cause.** Only frames with a frequency were sent.

**Fix.** A frame is sent if it has a frequency, a power or a voltage.

**Tests.** `test_ct6_` in `tests/phasor/test_every_phasor.py`.

**Cost.** None.
