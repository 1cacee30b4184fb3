# NI4: a live PMU is called dead because it swings

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** A plant's noisy 4 kV bus was read while calm, but 60 mHz at 1 Hz got no notice.

**Cause.** A frequency counted as sound by its median step, which a clean sine exceeds.

**Fix.** The spectrum of its steps decides too. [A PMU on a dead line](../dead-lines.md) has the options.

**Tests.** `tests/phasor/test_liveness.py`.
