# A check of the faster core

A tester who wrote none of them read the changes since 0630d9b7 to the coordinators, the ledger's client, the areas' reading of streams and the C loops, and tried to break them.
All runs shared four cores of a machine with a load of 55 to 85, so their counts say more than their times. No run lost a record or a saved sample, or gave a wrong answer.

## What was found

- **A leader that was lost with over f areas, within a minute of a cut, cost one or two windows.** The new rule for that minute caused it, and it is [fixed](bugs/leader-lost-with-its-areas-after-a-cut.md).
- **A leader that is cut off from late areas keeps the lead, and refuses every window.** That is older, but the new rule widens it. It is open as [QI1](bugs/qi1-a-leader-cut-off-from-late-areas.md).

## What else was tried

| Trial | Outcome |
|---|---|
| `bench simulation` on new seeds: six before the fix, and 6 with it | No breach. |
| `drill upgrade` from b56f6088, with 40 areas | P1 to P5 were kept. One machine at a time lost 2 windows. **The drill failed,** since restarting nine machines at once lost 14, where it allows 10. The cores were starved, and [a later run on idle ones passed](where-the-time-goes.md#the-promises-afterwards). |
| Three machines with 12 pairs went from b56f6088 to this code one at a time, and one went back. Meanwhile leaders were killed in mid-solve, a machine was killed, and voting halves were paused. | All 248 windows had a record within 4 s, with the same content at each gateway. Each release resumed a solve from the other's checkpoints. One window was `missed_deadline`, 20 s after the last machine's restart, which was not traced. |
| The leader's own ledger member was paused for 12 s, and then stopped for 0.2 to 0.6 s again and again for 24 s. | No window was lost, the lead stayed, and the worst delay was 1.3 s. |
| Ten pairs with three PMUs to a stream, latencies that rose by 0.35 s and fell back, reordered frames, and paused machines | All 59 answerable modes were answered. |
| Each of the 16 new or changed C loops got 4,000 calls with odd shapes, extreme indexes, NaN and infinities, under AddressSanitizer. | No bad access. The transform agreed with numpy's to 1.5e-6 at 335 lengths. |

## Two things that the drill gets wrong

Both also show at 0630d9b7.

- With the link fault `reorder`, it reports P5 as broken. Each hole lay in the last 0.4 s of a replay of the newest samples, where a frame was still on its way, and later replays had it. [A range may hide such a gap](../docs/samples.md), but the drill does not allow for that.
- With every stream 1 s late, its requests for the acknowledged ranges all failed, so it reported that no sample was saved. The stores had the samples, and a gateway of another such cluster listed them. The cause was not found.

## Leads that were not tried

- A leader that dies while it is still cut off from every follower, and has been appending unheard, still gets 4.65 s if the follower lacks over f areas.
- A change bit in the last frames of a stream that the area does not await. By the code, every stream is read once more before the close.
- Stores of both releases in two centres, and the choice of the first leader in three sites.
