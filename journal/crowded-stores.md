# More areas than the stores have time for

## The problem

At 4,000 areas on three stores, [the cluster never started](where-the-time-goes.md). The stores spent their time on handshakes, and the keepers never heard all of them, so no ledger was founded.

`bench archive crowd` shows it on three cores. Each store gets an eighth of a core, so 600 areas count for 4,800. A first version ran 1,500 areas with no such handicap, and overloaded the areas' side as well.

## The cause

A store accepted every waiting connection at once, and then did the costly first step of each handshake in one turn of its loop. That turn outlasted the 5 s for which both sides wait. So every handshake timed out before its second step, and each area dialled again. Two thirds of a store's time went to handshakes, and none ended.

## Options

| Option | Verdict |
|---|---|
| Refuse connections beyond a rate | An area takes a refusal for a store of 0.8.0, and dials again with no stripes. Not built. |
| Serve the newest first, and drop the old | It wastes no handshake, but a keeper gets in only by luck. Not built. |
| Let the services' addresses go first | Areas often share those machines. Not built. |
| **A line, and clients that keep their place** | Chosen. |

A store takes handshakes in the order of their coming, for at most half of its time, and skips those whose client has left. A client that has reached a store waits for up to 60 s. It still notices a dead machine within 3 s, by TCP's probes. A keeper keeps its question open while it looks at the other keepers. Services [later got a line of their own](stores-under-a-thousand-pairs.md).

## Measured

`./run bench archive crowd --areas 600 --seconds 60`, one run each. There are 1,800 links to make.

| | Before | With the line |
|---|---|---|
| Links that were up after 20 and 60 s | 138 and 138 | 1,120 and 1,755 |
| Links that were made and lost again | 330 | 29 |
| The median area's waiting samples after 60 s | 69 s, and rising | None |
| The worst area's | 70 s | 68 s |

These stores have less time than their load needs, so some areas stay behind. Such a cluster needs more stores.
