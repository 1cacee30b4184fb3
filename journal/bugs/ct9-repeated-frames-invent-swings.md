# CT9: one or two repeated frames give false swings

**Found by** the tester of streams and recordings, a model.

**How it showed.** At 60.04 Hz, a concentrator repeated a PMU's last values for two frames of each second. With an integer frequency, that gave `sustained` swings of up to 2 mHz.

**Cause.** An integer frequency is read from the angle, in which each repeat is a stop and a jump. Values counted as held only after 0.1 s.

**Fix.** An angle counts as missing if it stands still where the sent frequency would have turned it by eight times its usual error. If a tenth are missing, the sent frequency is used, as before.

**Test.** `tests/phasor/test_repeated_frames.py`. Its first form passed on 0.7.0, which fell back on the sent frequency for that pattern of repeats. With the present pattern, 0.7.0 is off by 40 mHz.

**Rejected.** Dropping every repeated value. Coarse angles near the nominal frequency repeat by themselves.

**Cost.** A median for each such sensor whose angle ever stands still.
