# NJ10: a swing beside a far larger one was `cleared`

**Found by** the trials of the swings' odds. A tone of 12 mHz went on, but its alarm cleared once another had grown to 100 mHz, 0.07 Hz away.

**Cause.** The areas lose sight of the smaller swing, and the rules took their silence for its end.

**Fix.** The alarm ends as `lapsed` if a confirmed swing of over twice its size lies within 0.1 Hz. The smaller swing is still not seen, and the larger one's alarm stands for both.

**Test.** `test_nj10_*` in `tests/alarms/test_lapsing.py`.
