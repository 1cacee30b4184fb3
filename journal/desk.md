# The operator's desk: limits, the shift log and call-outs

**The problem.** Two trials as a new user found that the monitor could run beside a commercial one, but not replace it.
Limits went by frequency, so one plant could not be supervised. An acknowledgement took a note and dropped it (GU3). There was one webhook, to which Alertmanager answered 400, and nobody could be mailed.

## Limits for each terminal

The areas' reports hold only the swings that stand out, each at its loudest terminal. A small plant beside a large line is never in them, so something has to measure the named terminals.

| Where it is measured | For | Against |
|---|---|---|
| A gateway reads the stored samples | No change to the areas | It decodes a whole area, of up to 1,000 PMUs, for one terminal, on each gateway. Alarms would need the stores. |
| The area, and the sizes go in each record | The judge would be a pure function of the ledger, and studies would have these alarms. | Each record would grow by 52 bytes a limit, for ever. Revisions, `audit` and the solve would all have to carry figures that they do not use. |
| **The area, and the sizes go with its health** | Six lines in the area, and one in the coordinator. An area with no limit sends an empty field. | A time with no gateway or no ledger is not judged, and a study has no such alarms. |

Only the third was built. The first two were judged on paper, and the second is the one to try if studies need these alarms.

**A band's size.** A filter shares a tone near an edge between two bands, and each reads 0.7 of it. The largest peak reads a tone well, but misses a load that wanders.
So the spectrum is cut at its troughs, and each part goes whole to the band of its centre. Eight tones at three rates, some within 5% of an edge, read within 1 MW of 25 in their own band, and under 1 MW in the others.
The same parts let the gateway take a shelved tone out of a band, with no message back to the area.

**Steps.** A trip shows in every band for as long as the span holds it. So an alarm needs a size that lasts for a whole span, which no single step can give: one of 2,000 MW raises nothing at limits of 5 MW. That costs a span of delay, which is why fast bands have short spans.

**No new kind of alarm.** It is an `unconfirmed` one with a `terminal`. So every client that already treats that kind as one area's word is right about it. The judge of the records is given a book without these alarms, so it can neither end them nor count them against an area's room.
An area's sizes are looked up by the limits that the settings give that area, so a liar has no way to name another's terminal.

## The shift log

Notes are entries of the alarm log, so failover, backup and restore needed no new code. They change nothing in the book, and so do not swell its snapshots.
A second series of keys in the ledger was rejected. The ledger keeps its newest 300 events whatever they are, and counts on the book's last snapshot being among them.

GU3 had three causes. The route had no such parameter, unknown parameters were ignored, and so was a JSON body. A fourth way to lose a reason turned up on the way: a second operator's acknowledgement changed nothing, and so logged nothing.

Guides are settings, in a table of their own. Inside a named mode they would be among the thresholds in the log, and a new telephone number would have had the last hour judged again.

## Call-outs

The webhook's cursors, takeover and repeats serve every route, and a format is only the last step. The new question is which routes are owed a change.

| Option | Outcome |
|---|---|
| Each route filters each change | Someone who is paged for an emergency would not hear that it has eased and ended. |
| A later entry says that a route has taken an alarm up | An alarm that rises and ends while a gateway catches up would call nobody. |
| **The entry that holds the change says so** | Chosen. A route that waits is taken up by a change of its own, `unacknowledged`, which any gateway can log. |

**Wrong guesses.**
- The first design logged `unacknowledged` once for each route. On the running cluster, two routes fell due together, and everyone got two mails. One change now names all that are due.
- A route's missing file at first stopped the gateway, as the webhook's token does. One route must not take the others down, so it now counts as a failure of that route.
- The first limits of the trial named terminals that did not exist, and were only "not watched". The area now lists the names that it has.
- The button that shelves a tone took 0.03 Hz on each side, as for the grid. In a span of 6 s, a tone of 1.31 Hz at twice the noise read from 1.21 to 1.33 Hz. It now takes a tenth of the frequency, up to 0.25 Hz.
- The *Close* button of *What to do* had never worked. A handler on its dialog returned false, which cancels a click.

## What it costs an area

In processor time for each window, among 1,000 terminals at 60 frames/s, as the median of 100 windows:

| Limits | Before the report | After it | Bytes sent |
|---|---|---|---|
| 0 | 0.14 µs in all | | 0, in a field that takes 2 |
| 4 | 28 µs | 0.47 ms | 208 |
| 128 | 0.85 ms | 16 ms | 6,656 |

The sizes go with the next window, which delays an alarm by 2 s. Measuring them at once would have put those 16 ms into every record's delay.

## On a running cluster

A linear model of 24 plants, which shares no code with swingwatch, was served by C37.118 to 12 areas. It had a trip, a forced swing at plant 7, a converter at plant 15, and a data centre at plant 12.
Mail went to Mailpit 1.30. Alertmanager 0.25 mailed what it got to the same server. A fifth route answered 500 throughout.
There were two runs. The limits and the code were changed after the first, so the second is no blind test.

| Event | Limits, for alert and emergency | The terminal's alarm in the second run |
|---|---|---|
| A trip of 500 MW at plant 2 | 60 and 150 MW, from 0.15 to 1 Hz | None |
| 51 MW at 1.31 Hz, at plant 7 | 30 and 100 MW | An alert after 14 s, although that is over twice plant 15's emergency limit |
| 25 MW at 11 Hz, at plant 15 | 10 and 20 MW | An emergency after 12 s, although that is under plant 7's alert limit |
| A square wave of 60 MW at 0.1 Hz, at plant 12 | 20 and 100 MW, in each of four bands | One alert after 43 s: 73.5 MW at 0.10 Hz |

Each gateway was killed once during plant 7's alarm: one as it rose, and the other as its escalation fell due. Both kinds of receiver got the rise, the escalation and the end, and no mail came twice. The kill delayed the first mail by about 3 s.
In Chromium, a reason, a note and a verdict were written on plant 15's alarm. The gateway was then killed and its folder deleted. Its report had all three and the guide, and so did the log of a cluster that was restored from a backup.

**The square wave is not yet one alarm in all.** In the first run it had four at once: its terminal's, two unconfirmed ones from the same area at 0.1 and 0.3 Hz, and a confirmed one.
So a terminal's alarm now stands for its own area's reports of its tones. In the second run those two rose 8 and 2 s before it, and it took over from both within 4 s. They would not rise if it came first, but a span of 28 s must last for 28 s more, or a step would raise it.
The confirmed one is at 0.50 Hz, where the fifth harmonic rings a mode in more than f areas. It has to stay, since one area's word must not be able to hide that (P6).

**A limit near the noise holds its alarm up.** In the first run, plant 15's limit was 10 MW from 1 to 15 Hz, where its load noise alone read 7 to 9 MW. Its alarm never stayed under four fifths of that, and so never cleared. A band with no limit gives the trend from which to choose one.
