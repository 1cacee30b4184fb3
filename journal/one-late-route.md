# One route for a late swing

It ends CK2 and AL60. It ends PC7 and TM24 too, except that a record which can no longer be revised keeps its bytes.

## The problem

An area told each swing once, and again on each new link ([the first design](outages.md)). Whatever that missed had a mechanism of its own: standbys repeated what they had heard,
a new leader waited for the areas to link, a gap was filled slowly so as not to outrun its revisions, and the leader read the ledger in two ways. The last resort was a timer of 11 minutes.
Nobody could tell an area that its window had been sealed, which is how [CK2](bugs/ck2-cut-off-reports-not-added.md) came about.

## The design

An area offers its reports with every window until they are answered, and the leader answers every offer: the ledger has it, or its window cannot take it.
A report that is turned away is listed in the next record, and its area goes on offering it for its own window. `protocol/owed.py` has the rules.
A window's turns follow from its standing version and `decided_at`, so a new leader has the same budget as the old one. `events/earlier.py` gives the listed swings their events.

| Option | Outcome |
|---|---|
| Hand over on each link, and list after 11 minutes (commit 1b087217) | Measured below. |
| **Offer until answered** | Chosen. |
| The same, with an area dropping a report at its receipt | 8 of 40 storms left two witnesses of one window unconfirmed. Coordinators that had restarted lacked the first one's report. An area now offers all 11 minutes again on a new link. |
| Only `earlier_swings`, with revisions only for refits | Not built. It is the design that would save 600 lines, but a late swing must still get a version of its own window. |
| Rebuild the witnesses from the record's claims | Not built. Healthy swings have no claims. It would survive an area's restart, which offering again does not. |

## Measured

| | Before | After |
|---|---|---|
| 30 unseen storms of `test_late_storms.py`: reports in no record 60 s after the last fault | 53 of 1,499 | 0 of 1,414 |
| The same, after 10 s | 65 | 4 |
| Reports both listed and in their own window | 0 | 1 |
| `bench adversary --seed 200 --stories 72 --trials 8`: trials with a late emergency | 5 of 576 | 0 |
| Its revisions | 21,396 | 22,433 |
| The leader's processor time a window at 1,000 areas, quiet and all swinging, without sockets, in one run | 27 and 43 ms | 30 and 45 ms |

The storms share their random numbers with the network, so the two columns did not meet the very same faults.

On a real cluster of 40 areas with a quota of 3 MiB, four areas were cut off for 200 s and the leader was killed as they returned. The ledger had sealed the cut's first two minutes.
Their warnings were listed within 8 s of the return, and raised their alarms. Run on those records, the tracker raises one event's peak from its neighbours' 13.6 mHz to the cut-off area's 23.6.
`drill upgrade` from 0.6.0, `no-coordinator` and `no-quorum` passed with 10 areas. The first does not check P6, so a late swing in a cluster of both releases is untried.

## Costs, and wrong guesses

- We expected to lose 400 lines. The protocol lost about 110, and the events of listed swings added about 150. Turns, refits and the bounds on liars' work are most of the code, and all had to stay.
- Each swinging area gets a receipt every window, where it got one in 15.
- While no receipts come, as with no ledger, an area offers up to 12 kB a window to each coordinator. With 1,000 areas that costs each coordinator about 0.1 s a window.
- With 100 liars filling every record's entries, a tracker takes 43 ms a record, and its checkpoint grows to 11 MB.
- We suspected the real ledger's reads in CK2. The simulated ledger simply never sealed, and the keepers' logs had the answer.

## Open ends

- A lookup of a sealed window does not point to the record that lists its swing.
- `events/earlier.py` and `alarms/witnesses.py` both confirm earlier swings. The alarms should read the tracker's.
- An entry cannot join an event that is final, so that swing gets a second event. Liars can use that to repeat a swing which a few honest areas once reported, as a confirmed event with the honest figures.
- An entry counts as a witness beside the claims of unconfirmed warnings only. A healthy swing whose witnesses are partly on time and partly listed can stay without an event.
- If liars and one honest swing have spent a window's spare version, a further confirmation is listed at once. Its alarm is then an "Earlier swing" until the window's next turn.
- An area that restarts forgets what it owes.

## The route in full, at release 0.7.0

### Late swings

An area answers for each swing until the leader's **receipt** says that the ledger has it. With every window, it offers its reports that have no receipt to all
the coordinators again. A follower passes them on if the leader does not hear that area. So no lost message, cut or failover loses a swing.

The leader adds a late swing to a new version of its own window, at the window's next **turn**: 0.9, 2.9, 12.9, 56.9 or 596.9 s after its end. Turns that were not used
are spent 2, 10 and 44 s apart. Reports that confirm a swing, or double its confirmed size, need no turn while the window has a spare version.
Such a version keeps the modes as they were. If there are any, the late area stays in `silent`, as it had no part in them.
A window has seven versions at most, refits included, and the seventh is kept for the last turn.

### Earlier swings

A window cannot be revised after 11 minutes, or once it is sealed. The next record then lists the swing, with its own time, in `earlier_swings`.
It does so too if the swing would wait over 45 s for a turn, or a confirmation over 4 s. So a swing can be both listed and in its own records.

An entry is one area's word. It raises an alarm, and is in an event once it is 90 s old. Both are confirmed once more than f areas have reported the swing.
If the swing already has an event that has not changed for 12 minutes, it gets a second one.
A record that could not be revised stays as it was: its `quiet` speaks only for the areas that are not under `silent`. To study the swing, replay that area's samples.

A record lists at most 20 entries, one for each area, and the areas take turns. So 100 liars delay each of an honest area's entries by 10 s at most.
An area gives its gravest swing first. Once it has 100 waiting, it joins further ones to those of the same kind and frequency, whose spans then include calm windows.
