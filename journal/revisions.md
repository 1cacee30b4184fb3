# When a window is solved again

*One area's late report of a swing is [grounds for a revision](../docs/architecture.md#revisions) too, since [detection](detection.md) promises that none is lost. No area refits for it.*

## The problem

Late samples can change an answer, and a window refused during an outage may be solvable later. But
a second solve costs as much as the first, every area must refit, and any area can claim to have
late samples.

## Options, weighed on paper

- **Revise on any late sample.** One concentrator with a second of latency, or one liar, doubles the
  cluster's work for ever.
- **Cache every area's fits**, to make that cheap. Thirty fits in each of 1,000 processes, for an
  event that is rare.
- **Revise when more than f areas have news.** Chosen. The witness rule already says that f areas
  cannot move a published number out of tolerance, so fewer have nothing that the promise counts,
  and liars alone cannot order work. It does give up a marginal mode that a few late areas would
  have tipped into publication.

"News" is late samples, or having been silent in the standing version while having data now. A
missed deadline lists every area as silent, so outages need no rule of their own, and a new leader
needs only the ledger's last minute to know what is owed.

The highest version stands, so a bad revision would hide a good record. One is written only if it
has about as many areas behind it, and only if the answer changed. Revisions and the ambient series
share one path, run only between windows, and are not checkpointed: after a failover they are simply
asked for again.

In 8,000 overlapping simulated faults, 2,000 revisions were written, and the history checker found
none out of order or altered.
