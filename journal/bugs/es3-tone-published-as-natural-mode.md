# ES3: a fading tone is published as a natural mode

**Found by** the model that tested the estimates.

**How it shows.** A forced oscillation that starts with a fault can be published as a natural mode with little damping. A tone that fades over 20 to 50 s reads as a mode of 0.6 to 1%.

**Cause.** `_is_rung` in `certify/kind.py` accepts any swing if another mode rings. In its first windows, a linear fade may be impossible to tell from a slow decay.

**Fixed in part.** A tone that is turned down steadily decays ever faster, and a mode does not. `kind._hastens` withholds a decay under 2% that has quickened by 30% and is still quickening, with a range down to zero.
On 24 seeds, which were used in the work, the wrong readings fell from 184 to 118.

**What cannot be mended.** A tone with a mode's shape that fades exponentially gives the very samples of a mode. A linear fade differs from that only by its curvature, which the first windows do not show. The phases do not help either:
on these seeds, the tones' quadrature had quartiles of 0.11 and 0.17, and the poorly damped modes' 0.12 and 0.15. Withholding every slow decay until its curvature is known would delay the most urgent answers.

**Tried.** Any significant rise of the reading, without the other two conditions, withheld 13 of 333 answers after a second fault, and now none is. A limit of 3% in place of 2% withheld 6 of 236 healthy answers.

A second attempt failed too. It replayed 40 such tones, with 171 wrong readings, beside 132 core grids, 50 poorly damped modes and 70 bursts.

| Withheld as well | Wrong readings left | Right answers lost, of 2,888 |
|---|---|---|
| A swing that has quickened at any time in the last 20 s | 158 | 7 |
| A quickening of 15%, or one from up to 5% | 171; 170 | 1; 8 |
| A reading under 5% that has risen four times in a row, by 20% in all | 149 | 45 |
| The same, twice in a row and by 10% | 119 | 114 |

A true mode's readings drift as smoothly as a tone's, since neighbouring windows share nine tenths of their samples. None of these was kept.

**Test.** `tests/estimator/test_stories.py`. `test_es3_*` in `tests/known/test_estimates.py` is still expected to fail.

**Cost.** A poorly damped mode whose reading rises is withheld meanwhile. After a plant's burst, that cost 10 of 159 answers.

**Harmonics.** A standing harmonic that starts with a fault can be published as a mode too. `test_or_by_its_harmonics` in `tests/estimator/certify/test_kind.py` is expected to fail. A rule for it was undone ([ES80](es80-mode-taken-for-a-harmonic.md)).

## In release 0.7.0

A steady tone that began just before a fault is fixed (SN8). A rule for the harmonic was built, and deleted with its test, since it [prevented nothing](../large-grids.md#a-tone-that-starts-with-a-fault) on whole recordings. The fading tone is no better: [the table of rules](../withholding-rules.md#tones) has the attempts. Only a knowledge of the grid's own modes can tell it from one.

**Then narrowed.** A swing's phases were excused for noise, in proportion to its error, and a fading tone's misfit is part of that error. Without the excuse, 18 tuning recordings give 34 wrong readings, for 65, and 18 others give 34.
[That knowledge of the grid's modes](../known-tones-and-modes.md#its-own-ambient-modes) was built, and lacks 7 to 48% of them. So it cannot end the bug either.

One of 12 tones that were turned up smoothly also passed for an unstable mode, in 30 windows. It grew as steadily as one.

## After release 0.7.0

[The rules that remember a failed check and withhold a rising reading](../shared-errors.md#a-doubt-that-was-forgotten) took the wrong readings on 24 new fading tones from 88 to 50. Release 0.7.0's rules give 91. The bug is open.
