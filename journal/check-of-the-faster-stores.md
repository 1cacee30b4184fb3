# A check of the faster stores

A tester who wrote none of it read the changes to `archive/` and `net/` since 0630d9b7, and tried to break P5 with them. No acknowledged sample was lost or replayed wrongly. The one bug was [QJ1](bugs/qj1-caught-up-flickers.md), which is fixed. The cores were shared, so these runs say little about time.

## On the real programs

Three stores in three sites served three areas with standbys, each as a `swingwatch node`. Mock concentrators sent frames that depend only on their time. Each run had these faults in a random order:

- One store was killed, paused or erased, or its disk was filled.
- Twelve bits were flipped in a store's newest batches, whose names it remembers. Each other store was then killed in turn.
- Two stores were away for 20 s, and one half's machine for 15 s.

At the end, each store was erased as soon as all said that they had caught up. During and after the faults, the checker compared replays through the API with the frames that were sent, byte for byte. It replayed single seconds as well as whole ranges, since a search that begins too late would miss the batch around a short span.

| Run | Replays | Wrong or refused | Ranges that shrank | Seconds never acknowledged |
|---|---|---|---|---|
| Two runs, with only the new code | 342 | 0 | 0 | 0 |
| Two stores and the standbys began on b56f6088, and one of those stores was upgraded | 171 | 0 | 0 | 0 |

We also restored two of three machines beside running areas. The third started first, with an empty disk, and one of the restored two stayed down for 30 s more. `acknowledged` answered 503 while it was down, and then left out the lost 22 s. Two new backups passed.

With standbys, `bench backlog` drained a cut of 40 s in 15 s. At 100 ms and 8% loss, it drained one of 30 s in 65 s.

## By reading only

- A slot works out an area's longest batch from its index, unless it has seen every batch come. No format changed.
- A name is remembered only after its row is committed. Damage clears the remembered names, and a trim or a removal closes the file that has them.
- The free room is measured in every turn, even when the shares are not. Shares are put off only from 800 halves, which no run with a full disk had.
- An area that claims the services' line gains only turns at handshakes, and the machines take turns within each line.

## The replaced tests

| Test | Is it as strict? |
|---|---|
| ND3 | Yes. A broken handshake must now raise an error, so no plain link can come of it. |
| NR1 | Yes, and it uses real stores. It fails if the stores are asked by name again. |
| FL6 | No. The old one wanted a standby's batch saved within 3 s while its near store is rebuilt. The new one allows a wait of 90 s, and requires a backlog of over 30 s to go on waiting. [Its page](bugs/fl6-a-standby-drains-slowly.md) says so. |
| `tests/net/test_spare.py` | It is stricter about using a lossy line, but looser about yielding. The old test wanted under 10 kB/s after 10 s at 15% loss, which still holds. But by 30 s that sender is back at its full rate. The new test looks only after 60 s, with one sender, and allows 3% of the link. |

## Leads

- **Backlogs may take room on a link that new samples already overfill.** In the model of `test_spare.py`, four senders add 4.5% of the link to an overflow of 15%, and 8.1% to one of 10%. With `MOST_LINE_LOSS` at zero, they add 1.5%. The lulls take that overflow for the line's own loss. We did not try this on a real link.
- The ranges that a starting store puts off are only in memory. They are dropped if its disk is full just as it settles them, so they then depend on the other stores.
- We did not try batches of minutes, trimming, a retiring store, or two centres on the real programs.
