# JE20: a load that switches at uneven times raises false alarms

**Found by** a model that read the journal. The tester of the answers, a model too, reproduced it. It is **partly fixed**.

**How it showed.** A load moved one PMU's voltage by 0.8% every 0.5 to 6 s. Three of five recordings of 5 minutes had a false alarm, and one an emergency.

**Cause.** All of a signal's jumps were kept as a square wave if any four of them were even. Among many random jumps, some four often are.

**Fix.** At least half of the alternating fours that the area remembers must be even, or else six in the window.

**Measured.** On 24 runs of 5 minutes in one area, which also chose the rule, the windows with a warning fell from 98 to 6, and the runs with any from 16 to 1.
Asking for half of only the window's own fours left 35 of 68 in the first 18 runs.

**Cost.** A square wave that begins soon after random switching in the same signal needs up to nine jumps, for four.

**What is left.** Random jumps can be even for a while. The real sockets beside such a load have no voltage channel, so this does nothing for their alerts.

**Tests.** `test_je20_` in `tests/estimator/detection/test_steady_tones.py`, and that in `tests/known/test_swings.py` for what is left.
