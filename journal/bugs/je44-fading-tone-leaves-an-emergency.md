# JE44: a tone that fades after a fault leaves a false emergency up

**Found by** the model that tested the answers of release 0.7.0.

**How it showed.** On 2 of 12 grids, an emergency of low damping was still up two minutes after the tone had gone, at a frequency with no mode.

**Cause.** The fading tone is published as a natural mode, which is ES3. No better reading can come where there is no mode, so the alarm can only lapse.

**It is open: a real attempt failed.** A tone that is turned down loses the same mHz each second, so its rate times its size stays level while its rate rises. The alarm could be withdrawn then.
But a poor mode whose damping improves to 2 to 4% during its ringdown reads the same, and its alarm must stay. These are the standing alarms whose tracks meet each test.

| Test | Fading tones, of 28 | Modes that improve but stay poor, of 39 | Other poor modes, of 317 |
|---|---|---|---|
| The rate has risen by half | 26 | 30 | 18 |
| And rate times size has not fallen by a fifth, and no reading sank | 26 | 27 | 7 |
| And that product is level, and the rise quickens | 21 | 21 | 2 |
| The second, and its phases travel | 9 | 8 | 0 |

Each ends about as many true alarms as false ones. On 24 new fading tones, 10 leave an alarm up, for 12 with 0.7.0.

**Test.** `test_je44_*` in `tests/known/test_damping.py` is expected to fail.
