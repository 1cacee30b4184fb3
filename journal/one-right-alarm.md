# One right alarm for each swing

These wrong answers came from the rules between a notice and an alarm. Each has a test in `tests/events/test_right_alarms.py`.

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

The tone stayed in the ambient samples for minutes, and read there as a mode with no damping. Such a reading is now ignored while a certified tone lies in its span. The cost is that a true fall at that very frequency is told later.
