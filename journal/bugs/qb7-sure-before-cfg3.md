# QB7: frames count as sure before their CFG-3

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** While a CFG-3 was late or lost, replays gave 100 MW for 200, with no remark.

**Cause.** Frames under a CFG-2 had no stretch, so no ruling could find them.

**Fix.** They are read at once, but keep a stretch for 30 s, or 122 s if the device cannot be asked. A CFG-3 with other scales then puts those stations' scales in doubt. A doubt was chosen over giving them the CFG-3, since windows and the splitter can pass on only doubts. Windows that close before the CFG-3 comes still use CFG-2's scales.

**Tests.** `tests/phasor/test_late_scales.py`.
