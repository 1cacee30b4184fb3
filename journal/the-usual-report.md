# The usual report of a pair

## The problem

On separate machines, 1,000 areas had standbys. Nine tenths had reported 54 ms after the window's end, but the leader had read enough reports only at 111 ms. It computed for 78 ms of that time, and for 46 without standbys.
So the intake, which [used to be off the record's path](leaders-time.md), was now on it.

The leader's own marks show where that time goes. A report follows the one before it by about 70 µs, and few gaps are long. So nothing else holds the loop: the cost is in each report.
A profile by lines put about a quarter of a message's cost down to its pair. The dearest of those lines only frees the last window's message, whose objects have left the cache.

## The change

A standby that rests speaks a second after the window's end, when nothing waits. The pair then works out whether the first half is sure to stay the speaker.
It is if the first half has had a whole window of samples, with no fewer whole sensors than its standby, and if its next report has no fewer usable ones.

Such a report stands at once, and the pair is told of it when it is next looked up (`Pairs` in `protocol/pairs.py`). Every other message takes the old path.
The area's clocks, health and swings are still noted at once, since the verdict reads them.

## What it gains

Two coordinators, one before the change and one after, shared a core of a busy machine. Each had 2,000 real TLS links, and got the same made-up messages: 1,000 reports within 80 ms, and the standbys' a second later.
They had no ledger, and solved nothing. Figures are ms of processor time, the median of 14 windows, in each of three runs.

| | Before | After |
|---|---|---|
| While the reports come in | 92, 91, 85 | **76, 71, 69** |
| With the standbys' messages and the statuses | 181, 179, 176 | 187, 170, 179 |

So a fifth of the intake has left the record's path, and the work in all is the same. A grid with no standbys gains nothing.

`bench leader --exact --standbys` gives the same records before and after, at 100 areas. `tests/protocol/test_usual_reports.py` tells two rosters the same odd, late and lost messages, with and without the delay, and compares all that they decide.

## What stands in the way

A report still takes about 70 µs, and its limit is about 10. In a sampled profile, about two thirds of that is in Python's interpreter, a tenth in the kernel and a tenth in TLS. Each step reaches for objects that it last used 2 s ago.

| Design | What it could gain | Why not |
|---|---|---|
| Putting off the areas' clocks too | A twentieth | The check of the samples' time reads them before the append, so the cost would only move. |
| Fewer polls | Nothing | A report wakes the poller only if it changes a wait. |
| Moving other work out of a window's first 300 ms | Nothing | The long statuses, the comparison of clocks, routine receipts and the resting standbys already come a second later. |
| One link for all the areas of a machine, or a second process that reads the links | Not measured | Either is a new design. They are what could take out the reads and the TLS records. |

## A wrong guess

The first test drew its odd messages at random, and passed with most of the new conditions taken out. Its standbys broke so often that they could hardly ever win the vote. The test now starts from a settled pair, and tries every two oddities.
