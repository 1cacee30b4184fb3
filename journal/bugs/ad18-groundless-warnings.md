# AD18: a healthy grid gets groundless warnings

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** Ordinary wander under 0.05 Hz passes for a growing swing. With a mode of 0.03 Hz and 20% damping under load noise, one area gave such a warning in 4 of 6 runs of 20 minutes. A switching load also raised 6 alarms in 2.5 hours.

**Cause.** The first false trend spans only 2 to 3 cycles. Its error is measured on those few steps of the envelope, and is then taken as exact and normal. Noise gives a smooth rise over so few cycles now and then, and the warning is kept for 30 s more.
The wander counts as a swing at all because it stands 5 to 13 times over the ambient level, which is capped by the spectrum's floor.

**Tried.** One area's swings under 0.16 Hz were stored, and each rule was replayed on them. The wander is 16 runs of 20 minutes, with 10 mHz rms in a mode of 20% at 0.03 or 0.06 Hz.
Each true swing ran 9 times, at 0.03, 0.06 and 0.12 Hz. Its cell is the median number of cycles from its start to its warning.

| Rule | Runs of wander with a warning | Their windows | Steady, 8 times ambient | Steady, 30 times | Growing from 8 times |
|---|---|---|---|---|---|
| As now | 4 | 95 | 4.4 | 3.4 | 3.1 |
| A trend of at least 3 cycles | 1 | 19 | 5.3 | 4.6 | 4.3 |
| At least 5 cycles | 0 | 0 | 6.7 | 7.8 | 7.0 |
| At least 4 cycles, unless 20 times ambient | 1 | 18 | 5.3 | 3.4 | 5.5 |
| Student's correction | 0 | 0 | 6.5 | 4.8 | 5.6 |
| 1.5 times the error | 4 | 68 | 5.5 | 3.4 | 4.0 |
| Twice the error | 0 | 0 | 6.5 | 3.6 | 4.4 |

Every one of those rules that ends the false warnings makes a growing swing's warning at least 1.3 cycles later, which is 43 s at 0.03 Hz.

**Tried, and undone.** Wander comes and goes, and a true swing mostly rises from a calm grid. So under 0.05 Hz, the error was doubled only if the swing had 70% of its present size before its trend began.
On 24 new runs of wander at 0.025 or 0.035 Hz, 3 had a warning, for 7, in 66 windows, for 153. On 12 runs each, the median warning of a true swing came no later, whether it was steady, growing or beating.

The latest warning of a steady swing of 8 times ambient came after 6 cycles, for 4.7. Tripling the error ended no further run's warnings, and made that 11.
Those runs measured only the first warning. A swing that lasts also had its size before its trend began, so its alert cleared while it lasted ([ES61](es61-slow-swing-loses-its-alert.md)). That is worse than a false warning.

**Open.** Wander that rises smoothly to a new height is, for those three cycles, the very signal of a growing swing. A switching load's tone is a real swing.

**Test.** `test_ad18_*` in `tests/known/test_admitted_estimates.py`.

## In 0.7.0

**Narrowed, and no rule can end it.** `test_ad18_but_*` in `tests/estimator/detection/test_detection.py` works out the load under which a mode of 20% gives a growing swing's very samples. That load is no larger than the usual one.

Rules were replayed on 96 runs of 20 minutes, with wander of 5 to 15 mHz rms at 0.025 to 0.07 Hz. The last three columns are the median cycles until a true swing's warning, of 8 runs each.

| A warning begins after | Runs with a false one | Steady, 15 mHz | Growing from 30 mHz | Steady, 80 mHz |
|---|---|---|---|---|
| Five cycles, if the signal had a third of its size before | 8 | 3.0 | 3.0 | 3.0 |
| Five cycles always | 2 | 6.8 | 7.2 | 7.2 |
| Five, or 120 over its mHz | 2 | 6.8 | 4.2 | 3.0 |
| **Five, or 60 over its times ambient** | 2 | 6.7 | 3.3 | 3.0 |

On 96 new runs, the first rule gave 4 runs and 47 windows with a false warning, and the last 2 runs and 20 windows. That is one in 16 hours of such wander, though the counts are too small to fix the gain.
The price is that a faint slow swing stays `oscillating` for up to four more cycles, which is 80 s at 0.05 Hz. The band now ends at 0.09 Hz, since wander at 0.067 Hz was read as 0.077.

**With the odds,** it no longer shows. The test's own seed passes, and 279 further runs of 20 minutes gave no warning, shortly before [the plain rules](../plain-rules-for-swings.md) were added. So it has left the list of misses, though wander can still take a growing swing's course by chance.
