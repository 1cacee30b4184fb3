# Adding a store

## The problem

A study of 0.8.0 found that a fifth store would relieve the fullest of four by a tenth, where its share is a fifth. The old stores freed nothing, so even that took a whole retention. Copies that were made while a store was away stayed as long.

Hashing gives each store as many areas. But nine of the fleet's 40 areas have 86% of its PMUs, so the stores' bytes are a matter of luck.

## Where an area's samples go

| Option | Verdict |
|---|---|
| Hash the area and the slot, so that homes change every ten minutes | It is even with no knowledge of sizes. But every area would need links to all stores, and an upgrade would move most of 27 TB. Not built. |
| Work the homes out from `pmus` on every node | Correcting one area's `pmus` would then move terabytes, and nodes with different bundles would disagree. Not built. |
| **`init` chooses, and writes its choice in the settings** | Chosen. It chooses only in a new cluster, or when a store is added, and then moves areas only to the new store. Areas with no `pmus`, and the copies that stand in for an absent store, still go by the hash. |

The table gives the fullest store's part of one copy, as the median and the worst of 100 fleets of 40 areas (seeds 100 to 199, on which the second rule was chosen).

| | Four stores | A fifth, in one of two centres | A sixth, in the other |
|---|---|---|---|
| An even share | 0.75 | 0.60 | 0.50 |
| Hashing | 0.89, 0.98 | 0.80, 0.93 | 0.73, 0.91 |
| Move the area that best evens the fullest store with the new one | 0.75, 0.77 | 0.62, 0.68 | 0.57, 0.60 |
| **Move the largest area that takes neither store past the mean** | 0.76, 0.80 | 0.60, 0.68 | 0.52, 0.56 |
| The same, in a cluster that had gone by the hash | | 0.60, 0.68 | 0.54, 0.61 |

The first rule gave the new store the large areas at once, and it then had no room for what the other stores had to give.

A centre with two stores still needs room for a whole copy on each, for the day when the other fails. So add stores to both centres.

## Deleting the old copies

A store asks each of an area's three homes to **vouch** for the batches: to read its copy, check the hash, and confirm that by its own settings the area belongs there. Only then does it rewrite the slot without them.

- A listing would not do, since a listed copy may be damaged. Fetching the copies would send them over the long link three times.
- The last condition keeps two stores with different settings from each relying on the other. Whoever deletes last has had three stores vouch, none of which was about to delete.
- Nothing goes while a store is silent, retiring or marked as behind, or if one has restarted since it vouched.
- Repair's cursors go with the old file. One is named by the set of areas that was copied under it, and that set returns whenever the same store is absent again. It would then have called the slot complete.
- Punching holes in the log would save the rewriting. But the batches of small areas are a block or two each, and would free little. The rewrite is the one that trims held slots, which now reads 1 MiB at a time, and writes in a thread.

## What is left

A store that is quite full cannot rewrite a slot until expiry has made room for one. A slot is freed as a whole, so one batch that a home lacks keeps all of that slot's surplus. A real fleet's 20 days would be reread by three homes and rewritten once, which we put at a day or two, and have not measured.
