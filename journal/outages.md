# Swings that nobody heard

[One route for a late swing](one-late-route.md) has replaced this design.

## The problem

P6 says that a swing which an honest area reports is in the window's record. Release 0.4.0 kept that only for a report that reached the
leader within 12.9 s. Reports were lost in three ways: no coordinator ran, the area was cut off, or the ledger had no quorum for over a
minute and the coordinators forgot what they had heard. The drill did not notice, as it owed a swing only if version 1 had counted its area.

## The options, weighed on paper

| Option | Why not, or why |
|---|---|
| The leader acknowledges each report | One more message and wake-up for every area in every window of a ringdown. |
| The leader asks the areas that a record lists as silent | It needs a queue, fair shares against liars, and a way to tell old areas, which drop the link on an unknown message. |
| Areas fit the old windows again | An area keeps only 80 s of samples, and all would refit just as the cluster recovers. |
| **Areas hand over on every new link** | Chosen. TCP loses a message only by losing its link, so a new link is the one sign that is needed. It costs nothing while all is well. |

The coordinator asks in a new last field of the first `ClusterTime` on the link. An old area ignores the field, and an old coordinator never
asks. Reports go without their flows, so 180 fit in the one message that an area is allowed. Repeats do no harm, as an area's first report stands.

## Why old swings go into version 1

The first plan was to revise for ten minutes. But gateways treat a window as final after 90 s for events, and after 120 s for their
digests. A gap's records are version 1 and come in order, so they can be of any age. The price is that a coordinator which finds a long gap must
let the areas link before it fills the gap. It needs them for its first answer anyway.

A full drill then began such an outage just as an overload ended, and lost five swings whose revisions were still owed. So a window now ages with the
ledger, and not with the clock. The leader appends a long gap's first nine windows one at a time, each with some of the revisions.

That leaves one case open. An area that is cut off for over 57 s, while records are written without it, loses its older swings.

## What came with it

- **Turns are kept.** With fixed times, a report that came after 13 s would have waited until 57 s. A window now gains turns at fixed times
  and spends one only when there is a new report. Liars can still force no more versions than there are turns.
- **A minority of the reports shows no island.** Only areas with swings hand over, so their median may lie in the island, and the main grid
  would be named in its place.
- **A gap is filled 16 windows with notices at a time.** By our estimate, 256 windows of liars' notices would pass the size of an append.
- **A leader looks at four windows at a time.** A new leader looked at a whole minute's at once. In an overload drill it then answered
  its peers up to 0.7 s late, and each window had a new leader.
- **An area's allowance recovers while it has no link.** It did not, so two large messages in a row could have had it dropped again on each new link.

## The check

`tests/protocol/test_outages.py` has a swing that ends before the outage does, in outages of 6 to 340 s. On a live cluster of 12 areas,
`drill no-coordinator --seed 3` kills all three coordinators for 80 s. All 847 reported swings were in the records. With
`--plant no-hand-over`, the same drill finds P6 broken 149 times.

The new messages changed the simulation's random draws, which uncovered an old race. A standby gave the leader time while votes were missing,
but none once they had come, so it could depose a leader that had just begun. Its wait now starts when they come.
