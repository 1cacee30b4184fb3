# ES11: the ambient series published a mode of 1 to 2% at 5 to 7%

**Found by** the tester of the estimates, a model.

**How it showed.** On a calm grid whose load noise wandered in size by 40%, a mode of 1.8% was published as 6.3% for minutes. Short gaps made it worse.

**Cause.** Four steps each made a poor mode look safer.

| Cause | Fix |
|---|---|
| Load noise that swelled was cut out as a disturbance, and the mode's largest swings with it. | A stretch is cut only if it rose suddenly, or is very loud. Uneven load widens the errors. |
| The mode's own swelling was subtracted as bursts of a tone. | An area says so if that lifts a reading past 3%, or past 5% from surely under. The mode is then withheld, with a range from zero that holds both readings. |
| The priors lifted a reading past 5%, and then drew it to the healthy modes. | A mode is not drawn if the samples alone put it under 5%, once the widening from cuts is taken off. |
| The least span of 280 s counted time that was cut out. | It counts calm time. |

On 20 further grids, each of 10 areas and solved over seven spans, there are 420 true modes. Release 0.5.0 is in brackets.

| Grids with two modes of 1 to 2.2% | Published | Too safe by 3 errors | Under 3%, but published over 5% | Ranges that miss |
|---|---|---|---|---|
| Wandering load | 260 (290) | 0 (4) | 0 (7) | 6 (17) |
| Steady load | 307 (312) | 0 (2) | 1 (1) | 2 (7) |
| Wandering load, and a gap every minute | 123 (180) | 0 (5) | 1 (14) | 15 (78) |

On healthy grids with wandering load, 368 (364) were published, and 3 (0) read too low by 3 errors. Before the errors allowed for uneven load, that was 4, and one read too safe.

**Tried.** Withholding on every crossing of 5% lost a mode that read 4.4% with its bursts and 6.6% without. With less cut out, one test met a chance resonance with an error of
48 points, and a chance change that left the reading as it was. An area now casts no vote with an error over 40 points, and ignores such a change.

**Test.** `tests/estimator/test_ambient_cleaning.py`.

**Cost.** Grids with frequent gaps get their first ambient modes later, and fewer of them. A healthy mode beside a tone that comes and goes is withheld more often.
