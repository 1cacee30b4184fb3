# JE9: a mode that is certified at 1.5% raises no alarm beside a louder one

**Found by** the model that read the journal and the manual for flaws, and then tried them.

**How it showed.** With the default settings, a mode was certified wholly under 3% for 456 and 512 s on two grids, and no alarm rose. Without the louder mode it was an emergency.

**Cause.** `is_main_mode` in `alarms/main_modes.py` keeps the faint peaks of real mains from alarming. It went by size alone, and so also silenced a mode that had a certificate.

**Fix.** A certified mode counts at any size. So does a range that is wholly under 5%, if the mode had a figure for most of the last three minutes: the wait that an alarm needs
would otherwise start again whenever the figure is withheld. The bound on how far liars can lower a certified mode's size is no longer needed, and is gone.

**Test.** `test_je9_*` in `tests/alarms/test_main_modes.py`. A test there required that a faint mode which is certified at 1% raise nothing. It now has a withheld peak, as real mains do.

**Tried.** These are the ambient series' alarms on real mains, with a record every 8 s, from the estimates of 0.7.0. Wuhan's files last ten minutes, so they were also joined into ten runs, with false joints.

| A faint mode counts | Wuhan, 22 h | The same, joined | The Cup's training set, 19 h |
|---|---|---|---|
| Only if it is named or was well damped (0.7.0) | 0 | 3 | 0 |
| **Also if it is certified, or was for most of three minutes** | 0 | 3 | 0 |
| Also if it was certified even once in half an hour | 0 | 7, of which 3 are emergencies | 0 |
| Also if its withheld range is wholly under 3% | 0 | 7, of which 4 are emergencies | 0 |
| Always | 0 | 10 | 1 |

**Cost.** None on those recordings. A faint peak that seldom has a figure still needs a name, as does a local mode that too few areas see for a figure.
The records cannot tell such a mode from the peaks of 0.3 mHz that gave the four emergencies.
