# NL4: one liar got a confirmed emergency where no honest area saw a swing

**Found by** a model that tested the core with a lying area on a real cluster.

**How it showed.** One honest area swung at 0.70 Hz. A liar told the same windows at 0.30 Hz, and then 14 faint swings, each 0.028 Hz higher. A confirmed emergency rose at 0.30 Hz.

**Cause.** Gateways joined an area's entries into a spell that took the newest frequency and kept the older windows. They confirmed spells that met, and never compared the windows' own frequencies.

**Fix.** Each window is confirmed from its own claims, by the leader's function: [Confirming late windows](../late-windows.md).

**Test.** `test_nl4_a_liar_cannot_lead_its_swing_to_an_honest_one_in_small_steps` in `tests/gateway/alarms/test_late_liars.py`.
