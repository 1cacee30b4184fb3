# GT1: a stopped tone's alarm can stay up as a low damping

**Found by** the scorecard of alarms. With release 0.8.0, nine stopped tones on its seed 1 kept their alarms for over a minute.

**Cause.** The tone stays in the ambient samples for minutes, and reads there as a mode with little damping.

**Fix.** [Such a reading is ignored](../one-right-alarm.md#a-stopped-tone-gt1) while a certified tone lies in its span. It is **partly fixed**: two of those cases remain, `square_wave-1-9` and `tone_on_mode-1-13`.

**What is left.** Both are tones of about 8 mHz near 0.23 Hz, which raised `sustained` alerts but which no fit certified. After each stopped, its alert went on as "Low damping", with a range of about 1 to 4.5% from the ambient series. It was still up when the case ended, 95 s later.
Ignoring the ambient readings after any `sustained` warning was not tried. The odds also call some truly poor modes sustained, and their ambient warnings would then be lost for up to 20 minutes.

In `intermittent_tone-1-12`, a tone that stopped and started was certified as a mode at -0.9%. That figure also kept its alarm up after the tone had gone.

**Tests.** `test_gt1_*` in `tests/alarms/test_right_alarms.py`, and for what is left, in `tests/known/test_alarms_raised_and_ended.py`.
