# NI5: an opened line raises an emergency

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** A 500 kV line rang with its reactors at 2 Hz under nominal, and its beat with an induced voltage was called a growing oscillation.

**Cause.** Only the voltage's level told a dead line, so its first seconds counted as live.

**Fix.** A voltage that falls for good at a frequency of its own is dead from the second before. [A PMU on a dead line](../dead-lines.md) has the options.

**Tests.** `tests/phasor/test_liveness.py`.
