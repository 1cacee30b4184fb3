# CT5: absent samples turn the change bit

**Found by** the tester of streams and recordings, a model.

**How it showed.** One PMU had its bit up, and 30% of its samples came with STAT 0x8000. All areas of its concentrator were often silent, and sound PMUs lost frames for good.

**Cause.** Only 0xFFFF counted as absent, so each such sample made the bit fall and rise.

**Fix.** A sample that is marked as absent cannot lower the bit.

**Tests.** `test_ct5_` in `tests/phasor/test_every_phasor.py`.

**Cost.** A PMU in test mode has the same mark. If its bit falls, the area goes on asking for the configuration until the test ends.
