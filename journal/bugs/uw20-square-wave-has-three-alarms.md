# UW20: a square wave's harmonics get alarms of their own

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** A governor that hunted at 0.4 Hz raised an emergency with no source, and alerts at 1.2 and 2.0 Hz.

**Cause.** Only the second and third harmonics are known. They are also warned of before their swing, as their cycles are shorter. The lost source was not traced.

**Fix.** It is open. Adding the fifth would not be enough: in that case, 12 areas warn of the third harmonic, and only 5 to 8 of the swing itself. So the others' claims would have to be excused on other areas' word, which P6 forbids.

**Tried.** With the fifth and seventh known too, the case still raised three alarms. Both harmonics' alerts rose 4 s before their swing was confirmed.

**Test.** `test_uw20_*` in `tests/known/test_alarms_rules_and_log.py`.
