# The limits of an area: rate, room and spool

Ends SC1 and SC2.

## The problem

The limits were sized for the simulator, whose sensor stores 236 bytes a second. A PMU of 12 phasors at 60 frames a second stores 3,560.
With 0.6.0's defaults, an area of 150 such PMUs had 81% of its samples acknowledged, and one of 300 had 19%, while `status --wait` succeeded (SC1).
An area kept at most 256 MiB or one hour while the stores were away, and caught up by 18 batches or 500 kB a second. An hour's cut of 30 PMUs lost 18 minutes (SC2).

Each limit was there to contain a liar, so none could simply be raised: 40 liars at a rate that suits 1,000 PMUs would send a store 320 MB/s.

## The rate

| Option | Outcome |
|---|---|
| The area declares its streams' configuration, and the store derives its rate. | Not built. A liar declares the most that is allowed, so only the bound protects anything. The declaration would also have to grow for a backlog. |
| A high bound, and turns at the store. | Chosen. After a batch, the store does not read that link for as long as the batch's share of 64 MB/s takes, divided among the links that are waiting. An area alone gets it all, and a small area's batch never waits. |

So an honest area's rate is whatever its streams send, and nothing has to be derived. The area loads more of its spool at each answer, where it used to wait for the next second.
It keeps under the store's 100 messages a second, which limits a small area's catching up to about 120 times real time.

## The room

A store cannot tell a large honest area from a liar. If f areas may turn greedy at any time, no area can safely be given more than the spare room divided by f + 1, which is about what `largest_share = 4` gave already.
My first plan was to share the disk by each area's measured rate, like water in vessels. It fails on paper when liars start one after another: each takes the level of its day, and together they take the honest areas' future room.

Only the operator knows better, so the description's `pmus` gives an area room of its own. Without it the old rule holds, and the store says in advance which areas will outgrow their share.

## The spool

It is bounded by the disk. It stops at twice the reserve, since a spool that filled the disk to the reserve would keep a store on that disk from taking the very backlog.
On a full disk it gives up only as many old bytes as it takes new ones.
