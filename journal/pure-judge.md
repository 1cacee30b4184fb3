# The judge as a pure function

It follows [one account of each swing](one-account.md), which moved the old judge and kept it. It ends AL62, and narrows CK1.

## The problem

The judge had 2,932 lines and state of its own: claims that it carried over to the next record, each area's earlier swings and their witnesses, and live references into the tracker.
A copy for the log had to rebuild all of that. Confirmed, unconfirmed, earlier and status alarms each had their own code for rising, changing and ending.

## The design

| File in `alarms/` | Its job |
|---|---|
| `rules.py`, `health.py` | The tables of kinds, sizes and troubles. |
| `findings.py`, `evidence.py` | Each window's findings, with the tracker's account of that moment. One function, `lasting_level`, counts windows for swings, revisions and claims. |
| `grounds.py`, `confirmed.py`, `unconfirmed.py`, `monitor.py` | What the evidence calls for, alarm by alarm. |
| `calls.py` | The one change that brings an alarm into line with its call. |
| `judge.py` | `changes(evidence, book)`, which keeps nothing. |

An earlier swing is now a claim that has a span, and its witnesses are the tracker's. The cap of 100 changes a record went, with the claims that it carried over, since screens no longer wait for the log.
`test_every_record_is_judged_in_a_few_changes` checks that a judge which starts afresh at each change reaches the same book.

## Against the old judge

The old one is in commit 1b087217. Both read the same records, once unattended and once with an operator who answers in 10 s.

| | Old | New |
|---|---|---|
| 43 simulated runs of five scenarios: changes | 1,270 | 1,263 |
| Of which raised, and escalated | 258, 265 | 257, 263 |
| The Cup's practice and test sets of mains, at the default pace: alarms (emergencies) | 4 (4) and 6 (5) | The same changes, word for word |
| A record at 1,000 areas with one wide swing | 13 ms | 15 ms |
| With 100 liars who each invent four swings: mean and worst | 117 and 1,016 ms | 138 and 446 ms |
| With 20 earlier swings: honest, and lies | 53 and 23 ms | 26 and 61 ms |

The times are from one run each, on busy cores, and the new ones include the tracker's work on earlier swings. A long quiet recording takes about 1.8 times as long to judge.

All but 15 of the old changes have the same time, level and words. Ten of the 15 follow from one emergency that now rises 2 s sooner, or are an `updated` that is no longer logged.
The others give an unconfirmed alarm another area's figures, or its event. `bench adversary` found no violation in 576 trials from seed 200, nor in 576 with `--edges` from seed 9200.

On a live cluster of 12 areas, 0.6.0 raised an emergency, which was acknowledged. The folder was then started with this release. The alarm kept its id and its acknowledgement, and cleared with its swing.

Seeds 70 to 77 have 32 cycles of `forced` and 24 of `unstable`. Each had one event, and its source was right in 35 and not named in 21. Each had one emergency alarm, but two cycles shared theirs:
the mode recovered only to 5.1%, so the alarm eased between them and did not clear.

## It is smaller by an eighth, and not by half

The goal was 1,500 lines fewer. `alarms/` has 2,570 lines, 362 fewer, although it has gained two kinds. We had guessed that the size came from following swings twice. It comes from the rules themselves, and each has a test of what an operator sees.
Three smaller judges were tried by switching rules off, on 29 of the runs with the operator. The lines count only the functions that were switched off.

| Judge | Lines fewer | Raised | Escalated | Tests of behaviour that fail |
|---|---|---|---|---|
| As built | | 105 | 116 | |
| No confirmed alarm stands for a claim, so grouping is left to the screens | 31, or about 150 with their helpers | 170 | 803 | Not run |
| No rules for strays, harmonics, faults' moments and gaps in growth | 65 | 108 | 118 | 16 |
| An acknowledgement outlasts a second growth and a fourfold size | 84 | 105 | 110 | 25 |

All three together would save about 300 lines, and cost operators either noise or a missed call. None was kept.

## The limit for fast swings

One factor of 18 above 5 Hz was a cliff. The factor is now 1.8 for each Hz, up to 18, which is a fixed angle of 9 mrad up to 10 Hz. The Cup's two sets give the same alarms with it. They also chose the 18, so that is no test on new recordings.

## Open ends

- Judging a record can hold the gateway's loop for 0.4 s while 100 liars invent swings. Nearly all of it is in `unconfirmed.py`.
- No run of the promise rig was part of this comparison.
- The index of events and the judge each run a tracker, so a gateway that starts an hour into a swing has another history of it.
- A spell joins an area's reports that are up to 20 s apart, and counts the windows between. So liars can confirm an earlier swing from an honest area's two brief reports, at that area's kind and size, where on time it would need five windows. Two such reports also raise an unconfirmed alarm.
- The limit in mHz still steps from 5 to 45 at 5 Hz. Real PMUs would allow far less than mains sockets do.
- Flicker is visible from 0.125% at 9 Hz, so 2% of the voltage may be too high for "large" there.

## The judge's rules in full, at release 0.7.0

The manual gives the rules that an operator needs. These are their special cases.

### Rising

- The windows may be any of the last 30 s, each in its highest version. What a revision adds is judged with the windows around its own, and `age_s` says how late it came.
- Each area's report goes by its own figures, and by the thresholds and shelving at its own frequency. A confirmed notice has the level that more than f witnesses reach.
- A certified mode counts if its whole interval is below the threshold. For a large one, the estimate must be below it, and the interval within one point.
- An ambient mode that has fallen from a good damping alarms at once. Other low readings must last three minutes, unless the mode's size is `changing`.
  They must also be of a named mode, a usually well damped one, or one with three quarters of the loudest's size, since an ordinary day holds faint narrow peaks.
- A swing has one alarm, whose kind follows what is known of it. It is `forced` for 20 minutes after it was last certified so, and `growing` until it has not grown for 30 s.

### Ending

- An alarm stays up while any window of the last 30 s has half the size, or a damping within 0.5 points of the threshold. It clears after three windows that see the grid without the swing.
- It stays while more than f of its areas are silent. If fewer are, and no more than f are still heard, it stays as unconfirmed.
- A calm grid clears no `low_damping`: that takes three better readings. But a reading whose interval holds zero may be a tone's, so its alarm ends with the swing.
- With no evidence either way, an alarm ends as *lapsed* after 30 to 40 minutes of seeing the grid.

### Unconfirmed alarms

Liars can invent these, so they name their areas and come after every confirmed alarm. Areas that report one swing share an alarm, which escalates when one joins it or starts to grow.
`area_levels`, `area_hz` and `area_grew_at` give each area's part. An area leaves two minutes after its last report, unless it is silent. It has room for two such alarms at each level.

A confirmed alarm **stands for** an area's report, which then raises nothing, only if all of these hold:

- It is the same swing. Up to 0.05 Hz away is enough if a model placed the alarm, or the area has lately reported its frequency.
- It has a quarter of the report's size in each noticeable quantity, confirmed at about that time. A forced alarm also excuses three windows in 20 s, for a fault.
- If the area's swing grows, the alarm says `growing`, or nobody has acknowledged it.

If it stands for all of an unconfirmed alarm's areas, that alarm becomes the confirmed one.

### Earlier swings

A swing that was too late for its own records raises an "Earlier swing" alarm, at the level that it would have had on time, unless an alarm of its own time stands for it.
`earlier_ends` gives its first and last window. It says nothing of the grid now, so it is not in `GET /v1/swings`.

It is confirmed once more than f areas have reported that frequency at that time. A running gateway remembers each area's last 40 swings for this, and one that starts finds those of the last hour.
The alarm ends two minutes after its last entry, and stays listed until it is acknowledged. An area's present swings come first for its four places.
