# One account of each swing

It ends SN3, SN4, SN5, SN6, SN7, SC5 and PC40, and the alarms' part of US1, US2, LT21, DY2 and SN9. It narrows PC7 and TM24.

## The problem

Events and alarms shared a tracker, which said only which sightings were one swing. Each then worked out its own size and source. A model that used the console found them
contradicting each other in the stock scenarios. To count that, `unstable` and `forced` were run through the estimator for three cycles, and each cycle was compared with the simulator's truth.
`tests/events/test_cycles.py` does so for one grid.

Both judges read the same records of 0.6.0's estimator, of seeds 12 to 23 with 12 and 40 areas. The rules were made on seeds 0 to 11.

| Of 90 cycles | 0.6.0 | One account |
|---|---|---|
| The event names a wrong source | 26 | 0 |
| The event names the right one, of 45 that have one | 32 | 30 |
| The alarm's source vanishes | 37 | 0 |
| The alarm says more than its event's peak | 41 | 0 |
| The event runs on into another cycle | 44 | 0 |
| A second event at another frequency | 17 | 0 |
| An alarm for a harmonic | 15 | 0 |
| Two emergencies | 12 | 0 |

Those runs gave the solver no lines, so no source was corroborated, unlike on a cluster. Seeds 30 to 41 with lines and the new estimator showed three more faults, which were mended below.
Seeds 50 to 57 were then run once. In their 48 cycles, each emergency had one event and one alarm, all 24 forced ones had the right source, and nothing else in the table occurred, but for this: 3 of the 24 `unstable` ones named a source.

## What each rule is for

| Rule | It mends | Tried first, or given up |
|---|---|---|
| A window's size is its notice's, if it has one | A fit reckons back to the start of its span, and gave a peak of 287 mHz for a swing of 239. | |
| A tone's size is the median of five windows, for the event and the alarm alike | 116 MW beside a peak of 73 | Seven windows leave out more faults. But a real step then showed a window later than the excuse for a fault's moment ends, and raised an unconfirmed alarm. |
| A source needs three namings in 20 s, or seven if no neighbour backs it, and then stays | Stray namings, and gaps | With three for all, 7 of 45 `unstable` cycles named someone. Windows overlap, so one fault misleads up to six in a row. Seven left one, and cost two right sources of 37. It names ISO New England's source at 76 s in place of 68. |
| A swing that has shown nothing steady for 20 s is a ringdown again | One event for three emergencies | |
| A swing keeps a fit's frequency for 14 s, and two steady swings that meet are one | Notices stray by 0.03 Hz after a fault, which split 3 events in 250. | |
| A harmonic is excused by its own area's claims | A harmonic's emergency | See below. |

**Harmonics** took four tries.

1. Excusing the one window left the others in the count, so a single window that was not excused raised the alarm: 4 cycles of 24.
2. Excusing witnesses only beside a *confirmed* large swing gave liars a say, as they can confirm one honest area's. Any threshold on a count can be tipped. The test is now each area's own, and the gate before it only saves work.
3. The swing had to be large in that area. Areas near its node then confirmed the harmonic by themselves. It now needs only to reach an alarm as high.
4. Each quantity had to be smaller than the swing's. But reactive power is of second order in the angle, so the harmonic had 39 Mvar beside the swing's 34. MW and Mvar now count as one power.

## Four sizes

`events/size.py` has one row for each quantity, and the rules loop over them. Fast swings first had the slow ones' limits in mHz. `bench mains` on the Cup's practice set then went from 4 alarms to 87,
of which 25 were emergencies, in 5 hours. Sockets have tones of 7 to 35 mHz at 5 to 12 Hz for minutes, which is at most 4 mrad. Limits eight times as high above 5 Hz left 10. But the Cup's test set then had 41 in place of 7, as more sockets reach 40 to 83 mHz.
With 18 times, the two sets give 3 and 6 alarms, where 0.6.0 gave 4 and 7. Both were used to choose that, so it has no test on new recordings. The price is that a fast swing under 90 mHz is only an event, unless it also shows in MW, Mvar or voltage.

## P7 was broken

`bench adversary` found 9 trials of 720 in 0.6.0 in which a `growing` alarm took its size from a poorly damped swing beside it. Limiting that by frequency failed, as liars move the notice. It may now take only a steady swing's size.
The same 720 trials then had no violation, nor had 720 on new seeds with fast swings and swings in voltage.

## Late swings

Each area's spells of a swing are kept, and more than f of them confirm it by the rank rule of a notice. Areas that reported on time count too.

One route in place of seven was not built. A late swing must still get a new version of its own window, so the revisions and their turns stay. Areas of 0.6.0 still send `HandedOver` and late reports during an upgrade, so the coordinator must keep
those. A new route would stand beside the old ones for this release. It can be tried once 0.6.0 need not be served.

## The judge did not shrink

The plan was to replace about 1,700 lines by 950, by giving each area its own alarm and grouping them only for display. But a wide swing would then put 1,000 alarms in the log and the webhook, unless something says which ones a confirmed alarm
stands for, and that is the code that was to go. So the judge was moved and kept. To see what could go, each of nine rules was switched off over 252 cycles, with an operator who answers in 10 s:

| Without | Raised | Escalated | It is there for |
|---|---|---|---|
| (all rules) | 258 | 275 | |
| `_may_stray` | 271 | 282 | |
| `_is_a_moment` | 269 | 281 | |
| `_may_still_grow` | 264 | 275 | |
| `_is_stray_of` | 259 | 282 | |
| `_dwarfs_what_was_seen` | 258 | 267 | A larger swing after an acknowledgement |
| `_grows_again`, `_is_faded_reading`, `_without_echoes` | 258 | 275 | Second growth, a wrong all-clear and liars, which these scenarios lack |
| `_is_placed_by` | 258 | 275 | Only nuisance. It is the one candidate, of 25 lines. |

The memory of which ambient modes were well damped was deleted once records said `fell_from_pct`. Half of it came back, since a slide that is slower than the record's span would raise nothing.

## Open ends

- `bench alarms` finds no alarm without a cause in its five scenarios. But `unstable` has three unconfirmed alarms on one grid where 0.6.0 had one in all, and its first alarm comes up to 10 s later. 0.6.0's judge gives the same on those records, so the estimator changed them.
- A last run of `bench adversary`, of 576 trials from seed 200, found AL60 in 6 of them. Liars spend a window's first revisions, so the witness that would confirm a swing waits for the fourth, and the emergency rises at 22 s in place of 14.
  0.6.0 does the same on that seed. It is in the turns of `protocol/revisions.py`, and a revision that would confirm a notice could go out of turn.
- The alarms' code is about 500 lines larger than in 0.6.0. A smaller judge must give up some of the behaviour above, and the table says what that costs.
- A mode whose damping is negative everywhere has no source, but the records can name its largest machine for seven windows or more, with a margin of 3 to 5. That is `certify/sources.py`'s to mend.
- A gateway that starts remembers only the last hour's witnesses.
- The index and the judge each run a `Tracker`. A gateway that starts in a swing of over an hour has another id, peak and source's history for its alarm than for its event.
- `stream_lost` goes by an area's share of sensors, since nothing says which streams are meant to back each other up.
- The status line counts the sensors that were not watched in its window, and the table of areas those that are unusable now. Each now says so, but the two can still differ.
