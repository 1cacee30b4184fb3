# The operator's desk: limits, the shift log and call-outs

**The problem.** Two trials as a new user found that the monitor could run beside a commercial one, but not replace it.
Limits went by frequency, so one plant could not be supervised. An acknowledgement took a note and dropped it (GU3). There was one webhook, to which Alertmanager answered 400, and nobody could be mailed.

## Limits for each terminal

The areas' reports hold only the swings that stand out, each at its loudest terminal. A small plant beside a large line is never in them, so something has to measure the named terminals.

| Where it is measured | For | Against |
|---|---|---|
| A gateway reads the stored samples | No change to the areas | It decodes a whole area, of up to 1,000 PMUs, for one terminal, on each gateway. Alarms would need the stores. |
| The area, and the sizes go in each record | The judge would be a pure function of the ledger, and studies would have these alarms. | Each record would grow by 52 bytes a limit, for ever. Revisions, `audit` and the solve would all have to carry figures that they do not use. |
| **The area, and the sizes go with its health** | Five lines in the area, and one in the coordinator. An area with no limit sends an empty field. | A time with no gateway or no ledger is not judged, and a study has no such alarms. |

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
