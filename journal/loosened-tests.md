# The loosened tests that let a wrong answer pass

A review of 0.5.0 listed tests that had been deleted or weakened. This is what became of the ten gravest. Those of the estimator were run again in their old form.

| Id | The old test | Now |
|---|---|---|
| LT1 | A swing with a subharmonic is forced. | It still fails, as the rule that passed it caused [ES80](bugs/es80-mode-taken-for-a-harmonic.md). A tone that is published as a mode is ES3. |
| LT2 | A ringdown over a tone that was too faint to fit is withheld. | It was first taken to be out of date, which a second model disproved. It showed a real fault, [ES65](bugs/es65-ringdown-over-an-unread-tone.md). It is restored in `tests/estimator/detection/test_tone_history.py`, with the tone in each area's `tones_hz`. A reading under 3% still fails it. |
| LT4 | One area's check refuses a tone that swells, or builds up. | It still fails, in 2 of 10 cases. That judgement moved to the coordinator's history of the swing. What it misses is ES25. |
| LT8 | Rough low votes are listed although nothing swings. | It still fails, in 2 cases. Listing those gives ranges where no mode is, which is ES7. |
| LT11 | A camp of f + 1 areas is refused. | The old test was wrong. That camp is also f liars and one odd honest area, so it let liars refuse any window. A second model checked that, and found that it holds as a trade-off: a true camp of f + 1 is not refused. |
| LT15 | Two wrong clocks that follow the grid roughly are no island. | Restored, in `tests/estimator/certify/test_notices.py`. |
| LT19 to LT21 | Faint or doubtful modes raise alarms. | See AD21. |
| LT23 | `Late-Age` survives a restart. | Restored with AD4. |

## The tests that changed between 3984269 and 4845be1

A model that wrote none of the fixes read every existing test, helper and constant of the tests that was changed, moved or removed, which is 48. No check of the drill changed. It ran the doubtful ones in their old form on the new code.
Those that the table does not name keep their assertions, or have stricter ones.

| Test | In its old form | Judgement |
|---|---|---|
| ES24, two values a second in ten rows | It fails. | Its replacement covers files alone, and [streams still had the bug](bugs/es24-interpolated-source-gives-false-modes.md). It is restored. |
| LT8's second test, LT21, and a mode that barely enough areas see | They fail. | [None was shown to be wrong](loosened-tests-of-modes.md#the-old-test-was-not-shown-to-be-wrong). They are restored, and expected to fail. |
| LG49 and LG33 | They fail, as the read is refused. | They let no member rejoin, and then read from a lone voter, which was LG33's own fault. The new tests no longer accept a mark of a loss in place of the record. |
| CO17 | It fails. | It asked for a start without an entry that may have been acknowledged, which is LG45. The new test asks for the start and for every record. |
| ST35 | It fails. | It wrote its files without the area's configuration. The new test goes through `replay` and the API. Twins that the area no longer lists can still be mixed, as its file says. |
| IN47 | It fails, as the file is refused. | Those zeros can be an outage too. The new test asks for the refusal and for both readings. |
| A ringdown after a gap (ES65, ES81) | It fails. | It asked that a ringdown over a tone that all areas saw be published, which is ES65. The new test keeps the check that the gap's rule ends. |
| A CFG-3 that was lost | It fails. | Its one change raised the count by two, which is CL37. That input has tests of its own. |
| No liars push the estimate out of the range | It checks 172 ranges, where it asks for over 200. | It now has 100 further trials after the same 250. |
| ST45, AL31, IN48, and ES43's rounded line | They pass. | Their replacements cover more. |

## A live test that failed on a busy machine

`test_the_true_modes_reach_the_terminal` scores the last two records up to the cluster's third estimate, and the score ignores revisions. In one CI run two areas were late, so the third estimate was a revision of the second, and only one window was scored.
All that the cluster had published was right. The test now counts first versions alone, so it always scores two windows. Its limits are the same.
