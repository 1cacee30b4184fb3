# ES25: a tone that swells and fades every 15 to 30 s is published as a mode

**Found by** the model that tested the fixes of the estimates.

**How it shows.** A tone of 8 to 20 mHz lay between two modes, and its size swung by 80% every 15 to 30 s. With `analyze`, it was published as a natural mode on 4 seeds of 12: as 6.8 ± 1.6% after a fault that came 95 s later, and once as 6.5 ± 1.2% before any fault. Those 4 seeds had 9 modes that did not exist. With a steady tone, they had none. Release 0.5.0 has it too, with 11 such modes on those seeds.

**Cause.** It is not confirmed. `tones.with_suspicion` takes any reading over 3% for a ringdown, since the fix of ES17, and a tone that fades this fast reads so.

**Fix.** The cause was another. Such a tone fits no model, and each of its swells passes for a small disturbance, so its track was called rung, or died in a trough. But the areas' detection saw it all along.
`certify/unread.py` remembers a swing over 4 mHz that more than f areas see, with no disturbance and no precise reading. Once it has been seen for 12 s and has come back after a trough, it is a tone.
A swing that was never read to a point is also withheld while most areas read no mode at all.

On 60 seeds, which were used in the work, the wrong modes fell from at least 22 to 5.

**Tried.** Counting those seconds in the swing's track did nothing, for the reason above. Suspecting every rough reading after an onset withheld healthy modes beside a forcing. Withholding every rough reading of a minority, even of a mode that had been read well, left 3 wrong, but lost 7 of 236 healthy answers.

**Still open: a real attempt failed.** In its first period, such a tone is a swing that rises and decays, as a ringdown does. That is now rare: of 104 seeds, one had two wrong readings, in the recording's first windows.
A tone with a mode's phases is also published if it is fading as the recording opens, in 8 windows of 72 such recordings.

| Attempt | What it measured |
|---|---|
| A lone swing whose onset nobody saw must decay by 10 standard errors, and not 4 | The 8 windows had 3.9 to 9.8, so it would withhold them. But true ringdowns give the same figures, and five tests of them failed. A slower swell only comes nearer to an exponential. |
| A swing that most areas do not read must be known to 0.6 point, and not 1 | It removed the two readings, of 3.3 ± 0.9% and 2.8 ± 1.6%, for 4 answers of 7,400. But it withholds a true mode that reads ± 0.85 in a test, so the window has nothing that parts the two. |

**Test.** `tests/estimator/test_stories.py`, and `test_es25_*` in `tests/known/test_estimates.py` and one case of `tests/estimator/detection/test_unsteady_tones.py` for what remains. A test in `test_findings.py` published a rough mode that only 15 of 50 areas saw. Its votes are now twice as precise.

**Cost.** A rough mode that only a minority sees, with nothing else ringing, is withheld. A tone in the solve's memory has one more field, which 0.5.0 ignores.

## In release 0.7.0

Both remaining cases pass, and are ordinary tests. A vote's error now [takes in its pole's movement](../withholding-rules.md#the-votes-error), which is large for a swelling tone. A tone that fades as smoothly as a mode is [ES3](es3-tone-published-as-natural-mode.md).
