# Keeping an event's samples beyond the day

An engineer may study an event weeks later, and samples expire after a day, ten minutes of every area at a time.

| Option | Why not, or why |
|---|---|
| Keep the whole ten minutes | 1.3 GB a store at 400 areas, for a swing of a minute that a few areas saw. |
| Export each event as a sealed file | Those are on every store for ever, with no budget. Replay and audit could not read them. |
| A folder of copies for each event | One ringdown is several events, one a mode, so the same samples would be kept several times. It needs its own repair. |
| **Cut the expired slot down in place** | Chosen. Replay, scrubbing and repair work on it unchanged. |

The list of holds only grows or marks one as released, so stores merge their lists in any order, as they do
acknowledged ranges. What a store should keep is then a function of that list. A store over its budget releases a
hold for all: if each evicted by itself, repair would copy back what it had just dropped.

Two things that looked simple were wrong:

- Held bytes counted towards an area's share of the disk. An area with a lasting local swing would have used its share
  up in about four days at 400 areas, and its new samples would have been refused. They are counted apart.
- Releasing holds when the disk is full would let anything that fills one disk erase every event on all stores. Only
  the budget releases them.

A slot is two files, which cannot be swapped at once. The log goes first: a crash in between leaves a log shorter than
its index, which the store already treats as damage and salvages. Acknowledged ranges are not kept with the samples,
since months of them could reach the cap on rows and block new acknowledgements.
