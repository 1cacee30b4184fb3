# The loosened tests that let a wrong answer pass

A review of 0.5.0 listed tests that had been deleted or weakened. This is what became of the ten gravest. Those of the estimator were run again in their old form.

| Id | The old test | Now |
|---|---|---|
| LT1 | A swing with a subharmonic is forced. | It still fails, as the rule that passed it caused [ES80](bug-es80-mode-taken-for-a-harmonic.md). A tone that is published as a mode is ES3. |
| LT2 | A ringdown over a tone that was too faint to fit is withheld. | It was first taken to be out of date, which a second model disproved. It showed a real fault, [ES65](bug-es65-ringdown-over-an-unread-tone.md). It is restored in `tests/estimator/test_tone_history.py`, with the tone in each area's `tones_hz`. A reading under 3% still fails it. |
| LT4 | One area's check refuses a tone that swells, or builds up. | It still fails, in 2 of 10 cases. That judgement moved to the coordinator's history of the swing. What it misses is ES25. |
| LT8 | Rough low votes are listed although nothing swings. | It still fails, in 2 cases. Listing those gives ranges where no mode is, which is ES7. |
| LT11 | A camp of f + 1 areas is refused. | The old test was wrong. That camp is also f liars and one odd honest area, so it let liars refuse any window. A second model checked that, and found that it holds as a trade-off: a true camp of f + 1 is not refused. |
| LT15 | Two wrong clocks that follow the grid roughly are no island. | Restored, in `tests/estimator/test_notices.py`. |
| LT19 to LT21 | Faint or doubtful modes raise alarms. | See AD21. |
| LT23 | `Late-Age` survives a restart. | Restored with AD4. |
