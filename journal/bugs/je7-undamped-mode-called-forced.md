# JE7: a mode with no damping was certified as forced

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** A mode that slid to about 0%, or that already rang when a recording opened, was published as `forced`. The runbook then says that more damping will not stop it.

**Cause.** `_kind` calls any sharp, level swing forced for want of other evidence.

**Fix.** A level swing is published as forced only if its phases travel further than a real grid's mode's do (a quadrature of 0.29). Otherwise it is withheld as `forced_or_undamped`, with the new field `steady`.
The search for a source, the tracker and the alarms treat that as they treat a tone, but say `sustained`, whose runbook entry allows for both causes.

**Tried.** Commit d05d5fea had only the first half, with a limit of 0.19. Tones then lost their alarms' kind and source in a fault ([VD1](vd1-tone-turns-poorly-damped.md)), so it was undone.
[Steadiness of size or of frequency](../shared-errors.md#evidence-that-a-swing-is-forced) does not tell the two apart. These are the grids with any forced reading. Each tone meets a fault.

| Forced if | Undamped modes, of 16 | The simulator's tones, of 16 | The traps' tones, of 16 |
|---|---|---|---|
| it is level (0.7.0) | 8 | 14 | 16 |
| its quadrature is over 0.19 | 0 | 7 | 16 |
| **its quadrature is over 0.29** | 0 | 3 | 14 |

The simulated modes would allow 0.19, but those of real grids reach 0.29 (`FAR_TRAVEL`). Neither limit was tuned on these grids.

A later trial used load noise, which makes an undamped mode's size wander and leaves a tone away from resonance steady. A limit on the readings' scatter times size and frequency named 4 more of 48 tones as forced. It also named 6 of 12 undamped modes with a fifth of the usual load noise, so it was not kept.

**Cost.** About half of the tones are called `sustained`, and most of the simulator's. On all 32, the tone's alarm rose, changed level and cleared in the same windows as before.

**Tests.** `test_je7_*` in `tests/estimator/certify/test_kind.py` and `tests/offline/test_tones_after_faults.py`, the undamped mode in `tests/estimator/test_stories.py`, and the tests of VD1, VD4 and VD5.
