# Loosened tests of modes and of their alarms

A model that read the history found tests which had been loosened or deleted so that a wrong answer or a missing alarm could pass. Each is restored, or this page says why the old one was wrong.

## Restored

| Id | Test, in `tests/estimator/` | What had to change | Cost, in a replay of over 1,000 recordings |
|---|---|---|---|
| LT1 | `test_kind.py`, `test_or_by_its_harmonics` | A steady swing at a multiple of a larger, steady one is forced. It was published as a natural mode. | None |
| LT2 | `test_kind.py`, a tone too faint to fit | A swing that a quorum calls sustained, and that no fit reads, is remembered as a tone. The old rule took f + 1 areas, so liars and one honest area could plant it. | None. Where a fit does read the swing, the rule lost 26 right answers and stopped no wrong one, so it does not apply there. |
| LT8 | `test_findings.py`, widely scattered votes | A rough reading under 3% is listed without a detected swing, if it is larger than 8 mHz. | 144 more entries. They name a poorly damped mode in 26 more windows, and 77 lie at no mode. |

## Restored in part

**LT4** asked each area to mark a tone that swells, fades or builds up as failing its model. That check took 306 right readings to stop 27 wrong ones ([the gates](swing-history.md)), and the coordinator's history took over its job.
What a user needs is that no such tone is published. `test_unsteady_tones.py` asks that of the record, and allows none, where the old test allowed 3 areas of 12. It had three of the old test's nine phases, and now has all nine.
Eight pass, and so does the tone that builds up. The ninth is a recording that opens as the tone fades. That is [ES25](bug-es25-swelling-tone-as-a-mode.md), and is marked as expected to fail.

## The old test was wrong

| Id | The old test asked for | Why that is wrong |
|---|---|---|
| LT8, second test | An entry for ten rough votes of 3 to 30%, in a window where no area sees anything swing | Load noise gives such votes. Listing all that are over 8 mHz added 285 entries in the replay. They named a poorly damped mode in 10 more windows, and doubted a healthy grid in 104. With a swing, the entry is there. |
| LT11 | A refusal when f + 1 areas add 5 points | `test_one_odd_honest_area_and_the_liars_are_no_second_camp` has the very same reports, from f liars who copy one honest area's poor fit. No rule can refuse one and answer the other, and the promises are for f liars. See [the second camp](second-camp.md). |
| LT19 | An alarm for a withheld mode with a wide range, or none | Liars can widen a healthy mode's range by themselves, so they could raise a confirmed alarm, against P7. |
| LT19 | An alarm for a growing swing of 0.5 mHz | Ordinary mains have peaks of 0.1 to 1 mHz that come and go. The swing is an event, and the present test has it alarm at 1.5 mHz. |
| LT20 | An alarm for any poorly damped ambient peak, however faint | That raised 47 alarms in 22 hours of ordinary mains (4e077d0), where the goal is one a day. A mode that is named in the settings alarms at any size. |
| LT21 | An alarm for a range of 1 to 9%, at a third of the loudest mode's size | Those mains still raised 17 alarms with the earlier rule (ba16d0e). A mode that was healthy now alarms at any size, once its damping is certified or its range is all under 5%. |

The counts of alarms are those of the two commits, and were not measured again. LT23 was restored with [AD4](bug-ad4-late-estimate-current-again.md).
