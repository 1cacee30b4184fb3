# Confirming late windows with the leader's function

It ends [NL3](bugs/nl3-liar-hides-an-earlier-alarm.md), [NL4](bugs/nl4-liar-moves-an-earlier-alarm.md) and [NL5](bugs/nl5-old-swings-slow-gateways.md).

## The problem

Gateways joined each area's late entries into spells, matched the spells of different areas, and confirmed them by a rule of their own. That rule had none of the proofs of `list_notices`.
An entry also had up to 435 windows weighed again, with every witness, on the thread that serves the stream.

## The design

- A gateway keeps each area's claims by window, whether they came on time or late (`events/old_reports.py`). A window holds at most two reports' worth of an area's swings. Nothing is joined before it is confirmed.
- A new claim makes its window due. The window's claims about that frequency go through `list_notices`, and each confirmed notice through `findings.of_notice`, as on time.
- Due windows wait in a queue for each area (`events/turns.py`). A record spends a fixed budget, and the area that has used least goes next. The queues are in the tracker, so a checkpoint has them.
- The alarm rules keep what each window has called for, and the level that it reached at that time. Only that can make a swing count as told.
- An area's own word never waits. It costs at most 35 windows for each entry.

No message or record has changed, so an upgrade needs no step. `TRACKER_VERSION` has risen.

| Option | Outcome |
|---|---|
| Limit the span of an entry | It mends NL2 alone. |
| Let the leader confirm, and record the notices | Not built. Witnesses come hours apart, so a new leader would have to read them back from sealed records. Gateways would still need a reader for the stored entries. |
| Send the report's bytes in place of its claims | Not built. The claims are what `list_notices` needs of a warning, and the ledger would keep an internal format for ever. |
| Replay the windows through a fresh tracker and judge | Not built. Liars choose 300 windows in each record, and each needs its 28 neighbours. |
| **Keep the entries, and confirm their windows with the leader's function** | Chosen. |

## Measured

The generators are in `tests/gateway/alarms/`: `story` and `attacked` in `test_late_liars.py`, and `drawn` in `test_late_as_on_time.py`. Times are the judge's processor time for one record, on a machine that had over twice as many busy processes as cores.

| | Before | After |
|---|---|---|
| 150 stories with two liars: a confirmed alarm was missing or too low | 13 | 0 |
| 150 new cases without liars: levels and sizes equal to the prompt run's | not run | 150 |
| 5 liars: median and worst | 304 and 5,713 ms | 126 and 293 ms |
| 40 liars | no result in 30 s | 204 and 447 ms |
| 100 liars | not run | 182 and 543 ms |
| 400 honest areas tell a tone | 28 and 71 ms | 57 and 109 ms |
| 1,000 tell a tone and its harmonic | 165 and 855 ms | 99 and 543 ms |

100 liars who each told a new swing at a new time and frequency kept 6,900 unconfirmed swings open, and the median record took 398 ms after 15 minutes. The tracker now keeps the newest 500 open, and the same run takes 186 ms.

## Wrong guesses

- The first version decided what had been told by adding up the stored windows. A liar could then confirm three windows late and two on time, which raised no alarm but added up to one.
- With every area's windows in the same order, each record's budget went to the first few windows again. Areas now begin at different windows.
- The rule for lasting is cheap, but the test for a harmonic is not: it took two thirds of the time under attack, until each claim's size was worked out only once.

## What is left

- A confirmation can wait. With 400 witnesses, a record confirms two windows. Under attack, an honest area has one part in f + 1 of the budget.
- An area has room for 450 warnings and 500 due windows. A witness that comes after more than that confirms only the windows that are still kept.
- A late report brings no fit. So a late event's size can exceed the prompt one's, and two healthy ringdowns within 20 s are one event. A periodic load's harmonics share its alarm, as on time, unless one of them is told first. That is what remains of [NJ16](bugs/nj16-late-reports-give-other-events.md).
- An entry with no windows still counts at its peak ([ZR1](bugs/zr1-earlier-swing-takes-its-peak.md)).
- The test for a harmonic still has a late form of its own, since the prompt one weighs 19 windows for each witness.
