# One right alarm for each swing

These wrong answers came from the rules between a notice and an alarm. Each has a test in `tests/alarms/test_right_alarms.py`.

## A periodic load (UW20)

An earlier trial ended the harmonics' alarms once their swing was confirmed. They had already risen, and came back as advisories. So no alarm is ended now. `alarms/harmonics.py` does three things instead.

- A steady swing that calls for an alert, at a multiple of a confirmed swing, is listed in an alarm that is up for the same load. That swing may still be `oscillating`, so two harmonics can share an alarm before their cause warns.
- The cause takes over a harmonic's alert, and keeps its id.
- An alarm stands for the areas' own claims at the harmonics that it lists.

Another plant's tone can lie at a multiple by chance. It is then told in the first alarm's text, and calls nobody a second time. To make that rare, it must have begun with the other, and have no other source. An emergency is never folded on other areas' word.
This changes P6's last step: an alert may be a line in another confirmed alarm that is at least as high.

If only one area sees the load's own frequency, that area must not choose which alarms merge: with a tolerance of 2.5%, a liar could find a base for nearly any two swings. So the two confirmed harmonics place the base themselves, within 0.5%, and an area need only report a swing there.
Folding that area's own claim into their alarm was considered, and not built. The alarm has no size for each listed swing, so it could hide the claim's growth, against P6.

A mode that rang at 0.798 Hz was once told as the harmonic of a tone at 0.405 Hz. A harmonic is now told only if it lasts, as a warning or as a steady fit.

The noise of an energy flow was read at fixed distances above the swing. It is now read at the five nearest that are clear of the odd harmonics.

## A swing that stands out in one area

Seed 9001 of the scorecard had 17 swings with several alarms, for a goal of 5. Its eight families with tones hold 16 of them, and each was read.

| Cause | Swings |
|---|---|
| One area has over four times the confirmed size, and gets an unconfirmed alarm beside the confirmed one | 4 |
| A harmonic warns before its load, whose first frequency is up to 12% off, so the two do not look like multiples | 5 |
| A harmonic is large, or only one area has it | 2 |
| The tone wanders out of its alarm's reach ([JE21](bugs/je21-wandering-swing-has-many-alarms.md)) | 3 |
| Two tones are close, or one restarts, and the detector misplaces them | 2 |

We had taken the first cause for half. No one mechanism ends most of these, and two were built.

**An alarm stands for the area that it has named.** The confirmed alarm already said "Unconfirmed, up to 57.9 mHz in Ivy", and the second alarm said only that again. Now it keeps that area and size, as `outlier`, and stands for the area's claim up to four times that size.

P6 forbids a faint echo, which liars can help to confirm, from hiding a large swing. It still cannot, because the large swing's area and size are in what called the operator.

- Only a logged change sets the outlier, and after an acknowledgement only one that calls again.
- It is set only if one area stands out. With two, whether honest or not, both get the unconfirmed alarm as before.
- Once it is 30 s old, it counts with no more than the area claimed 30 to 60 s ago. So a swing that stops and returns calls again.
- It keeps an alarm from rising, and never ends one. So a gateway of 0.8.0, which raises that alarm, is not contradicted during an upgrade.

Our first version knew only mHz, which was enough for the scorecard. On the cases from ANDES and TOPS it ended none of the second alarms, because there the source stands out in MW. With every quantity, their unconfirmed alerts fell from seven cases of 14 to three.
Logging a change as soon as an outlier appears ended no further alarm, and put three more sizes over 15% off.

**A young load takes over any alert that may be its harmonic.** For its first six cycles, a swing's frequency was taken to be known only to 12%. But from the fourth multiple on, that fits every frequency. So we also made 16 grids on which two plants start within 8 s, at 2.2 to 7 times each other's frequency.

| Design | Doubled, on the 133 tuning cases | Doubled, on the 384 of seed 1 | Two plants: alarms that left a swing which went on; doubled |
|---|---|---|---|
| Neither | 16 | 13 | 2; 3 |
| **The named area** | 12 | 8 | 3; 2 |
| The same, and the young load | 9 | 8 | 11; 9 |

With the first design, the third such swing was listed as a harmonic for one window, before its area's own alarm rose. The second design takes a real swing's alarm from it, and gained nothing on the seed that it was not tuned on. It is [a patch](trials/rough-harmonics.patch).

**What stops us.** A harmonic of 1.5 Hz is sure in 4 s, and its load of 0.3 Hz in 10. Until the load is placed to about 2%, no samples tell a harmonic from a second plant. The choice is then a second alarm or a late one, and we chose the second alarm.

## Tones that are called growing

Those tuning cases also hold all six alarms of the wrong kind. Each calls a tone of 0.12 to 0.34 Hz `growing`. Five do so within 20 s of its start, while the grid's modes take it up and its size still rises. Three of those came from a fit, and two from the odds.
The sixth was a certified figure of -0.2%, with an interval of -0.5 to 0.7%. Such a figure no longer renames an alarm that the odds have raised as high.

| Design | Wrong kinds: tuning; seed 1 | Seed 1: seconds; false alarms |
|---|---|---|
| Neither | 6; 10 | 11.53; 6 |
| **An interval that holds zero is no growth** | 5; 9 | 11.53; 6 |
| No withheld range counts within 30 s of a `sustained` warning, even if its level is higher | 4 by itself; 8 with the row above | 11.55; 5 |

The last gains one or two cases, which may be chance. It was not kept, because liars who help to confirm a `sustained` alert could then hold back an emergency. The rest needs odds that know a tone's start better, and so new weights.

## An end with no better reading (XK1)

Three earlier fixes tried to decide which rough readings should hold an alarm, and each let false ones stand. The timing is now left alone, and only the word changes: `lapsed` says that nothing better was measured. False alarms after a burst end so too.

## A disputed damping (JE8)

A confirmed alarm on f + 1 votes had raised false alerts. As the claims of those areas, it would have used up the room that P6 keeps for them. So it is an unconfirmed alert that names no area, in `alarms/disputed.py`.
It needs one honest vote. Its rate of false alerts under attack was not measured.

## Limits by place (GU2)

Choosing one band for a whole swing, by its loudest area, would let a liar choose the limits. So each area's claim goes by that area's sizes, and a confirmed level is still what more than f areas reach.
Dampings stay with the frequency. Otherwise the neighbours of a plant with a known local mode would alarm by the default limits.

## Sizes (GO5, GC3)

After a trip, the fit explained a bend by terms of 180 and 179 mHz that cancelled. No area reported a swing, so the event took its peak from them.

| The size of a vote that is far over its samples | Made-up trip, truly 10 mHz | Nordic trip, at most 44 mHz in its band |
|---|---|---|
| As fitted | 180 | 144 |
| The window's largest reading of two cycles | 27 | 60 |
| The fitted span's, less a level and a slope | 58 | 60 |
| **The fitted span's, less a bend too** | 9 | 51 |

Those two cases also chose the rule. A vote that is under 2.7 times its samples keeps its fitted size, which reckons back to the start of its span.

An event took its areas from the notice of one window, which lacks an area that gave the swing another kind then. It now sums each area's size over the windows that warned.

## A stopped tone (GT1)

The tone stayed in the ambient samples for minutes, and read there as a mode with no damping. Such a reading is now ignored while a certified tone lies in its span. The cost is that a true fall at that very frequency is told later. A tone that no fit certified [can still leave its alarm up](bugs/gt1-stopped-tone-stays-as-low-damping.md).
