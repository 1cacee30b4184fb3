# When a window is solved again

*One area's late swing is now grounds for a revision too, and [the turns are kept until they are needed](outages.md).*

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

## Revisions that only add

Release 0.3.0 had one budget of three versions, and made each revision by a whole new solve. That failed in four ways.

| Fault | Cause |
|---|---|
| Faint decoys from 14 liars hid a 200 mHz swing that came 0.2 s late | A late swing was compared with the record by frequency and kind, and not by size |
| A refit erased a swing | The swinging area refitted slowly, and the new record took the place of the old |
| A report over 0.9 s late was lost | There was one look |
| An old window was judged by today's tracks | The refit was given the newest memory |

A revision now starts from the notices of the version before, and appends what they lack. Working the notices out
afresh would give a tidier record, but centres move when reports are added, and a new leader may lack some reports. Then
no simple invariant would hold.

Late swings need no solve, so the only cost to bound is the number of versions. Three ways were weighed on paper:

- **The first three that have news.** Liars use them up in the first second.
- **One for each area.** That is up to f + 1 versions of every window.
- **Three fixed times.** Chosen. Each takes in all that has come, so liars can fill a turn but not take it. The price is that
  a report 3 s late waits until 12.9 s.

Refits needed more than f areas with news. The searching adversary showed that the liars and one slow honest area then
had every window fitted twice more. It now takes more than 2f, unless the record lacked votes. So late samples in 11 to
20% of the areas no longer revise a window that was answered.

Two mistakes were caught later. A new leader's revision kept the old leader's epoch, which the drill took for a breach
of P2. And late swings were written only between windows, which a leader that is 2 s behind never reaches.

## Three faults where revisions met other parts

Each was found by reading, and then shown by a test in `tests/protocol/test_revisions_under_faults.py`.

| Fault | Cure |
|---|---|
| A turn that came while a revision was being written was forgotten once that revision landed, and its swings were lost. | The window is looked at again. |
| A new leader refitted its predecessor's windows with an empty history. A ringdown over a tone, which version 1 withheld, became a mode. | Only the leader that recorded a window refits it. A later history would not do, as a tone may have started or stopped since. The price is that late samples revise no estimate from before a failover. |
| Adding the swings of many late areas also listed them as contributing, so no refit ever counted their votes. | An area whose late report has votes stays silent until a refit. |
