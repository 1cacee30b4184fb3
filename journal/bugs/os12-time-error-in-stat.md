# OS12: samples with a time error of over 10 ms were kept

**Found by** a model that read the code against C37.118.2-2011.

**How it showed.** STAT's time quality of 111 means "over 10 ms, or unknown". Such samples were kept if the sync bit was clear, although the manual said that they were dropped.

**Fix.** `phasor/validity.py` counts that code as a fault of the clock. For a device that never knows its error, a signal map can mark those bits as good.

**Test.** `test_os12_*` in `tests/phasor/test_buffer.py`.
