# Loosened tests of modes and of their alarms

A model that read the history found tests which had been loosened or deleted so that a wrong answer or a missing alarm could pass. This page says what became of each.

## Restored

| Id | Test, in `tests/estimator/` | What had to change | Cost, in a replay of over 1,000 recordings |
|---|---|---|---|
| LT8 | `test_findings.py`, widely scattered votes | A rough reading under 3% is listed without a detected swing, if it is larger than 8 mHz. | 144 more entries. They name a poorly damped mode in 26 more windows, and 77 lie at no mode. |

## Restored in part

**LT4** asked each area to mark a tone that swells, fades or builds up as failing its model. That check took 306 right readings to stop 27 wrong ones ([the gates](swing-history.md)), and the coordinator's history took over its job.
What a user needs is that no such tone is published. `test_unsteady_tones.py` asks that of the record, and allows none, where the old test allowed 3 areas of 12. It had three of the old test's nine phases, and now has all nine.
Eight pass, and so does the tone that builds up. The ninth is a recording that opens as the tone fades. That is [ES25](bugs/es25-swelling-tone-as-a-mode.md), and is marked as expected to fail.

**LT2** asked that a ringdown over a tone that was too faint to fit be withheld. It is, unless it reads under 3% ([ES65](bugs/es65-ringdown-over-an-unread-tone.md)). That case is in `test_tone_history.py`, and is expected to fail.
A first rule remembered as a tone any swing that a quorum called sustained. A replay showed no cost, but it lost emergencies, and was undone ([ES81](bugs/es81-planted-tone-takes-an-emergency.md)).

## Restored, and expected to fail

**LT1**, `test_or_by_its_harmonics` in `test_kind.py`, asks that a steady swing at a multiple of a larger, steady one be forced. A rule for that passed it, and showed no cost in a replay.
But it took poorly damped modes for harmonics and lost their emergencies, so it was undone ([ES80](bugs/es80-mode-taken-for-a-harmonic.md)). The test is marked as part of ES3.

## The old test was wrong

| Id | The old test asked for | Why that is wrong |
|---|---|---|
| LT11 | A refusal when f + 1 areas add 5 points | `test_one_odd_honest_area_and_the_liars_are_no_second_camp` has the very same reports, from f liars who copy one honest area's poor fit. No rule can refuse one and answer the other, and the promises are for f liars. See [the second camp](second-camp.md). |
| LT19 | An alarm for a withheld mode with a wide range, or none | Liars can widen a healthy mode's range by themselves, so they could raise a confirmed alarm, against P7. |
| LT19 | An alarm for a growing swing of 0.5 mHz | Ordinary mains have peaks of 0.1 to 1 mHz that come and go. The swing is an event, and the present test has it alarm at 1.5 mHz. |
| LT20 | An alarm for any poorly damped ambient peak, however faint | That raised 47 alarms in 22 hours of ordinary mains (4e077d0), where the goal is one a day. A mode that is named in the settings alarms at any size. |

A second model checked these. The arguments for LT11 and LT19 hold. That for LT20 holds if its count of 47 alarms is right.

## The old test was not shown to be wrong

| Id | The old test asked for | Why it stays loosened |
|---|---|---|
| LT8, second test | An entry for ten rough votes of 3 to 30%, in a window where no area sees anything swing | Load noise gives such votes. Listing all that are over 8 mHz added 285 entries in the replay. They named a poorly damped mode in 10 more windows, and doubted a healthy grid in 104. With a swing, the entry is there. The second model found this to be a trade-off, and no proof. |
| LT21 | An alarm for a range of 1 to 9%, at a third of the loudest mode's size | Those mains still raised 17 alarms with the earlier rule (ba16d0e). A mode that was healthy now alarms at any size, once its damping is certified or its range is all under 5%. That commit changed two things at once, so the second model found that it proves nothing of this one. |

The test of a mode that barely enough areas see, in `test_ranges.py`, became narrower with the second fix of [ES7](bugs/es7-withheld-ranges-miss-the-truth.md). Its areas now see the mode swing, and its old input lists nothing.
All three are back with their old inputs, as the open bugs [LT8](bugs/lt8-rough-reading-is-not-listed.md) and [LT21](bugs/lt21-warning-of-a-faint-fall.md).

The counts of alarms are those of the two commits, and were not measured again. LT23 was restored with [AD4](bugs/ad4-late-estimate-current-again.md).
