# Trials that are not in the product

Each patch was made on the code shortly before this page. Delete it once it is applied or given up.

| Patch | What it does | Why it is not applied |
|---|---|---|
| [`fast-swing-odds.patch`](fast-swing-odds.patch) | Moves a swing above 5 Hz down to 4 Hz, where the network judges it. | It [misses half as many again](../swing-odds.md#above-5-hz) as the rule that it would replace. |
| [`plain-columns.patch`](plain-columns.patch) | Searches only a table's odd columns for fillers. It halves [a study's](../study.md#where-the-time-goes) time. | Bugs that give wrong answers come before speed. It needs a test of its own. |
| [`study-blocks.patch`](study-blocks.patch) | Cleans a minute of a table at once, and slices the windows from it. A study takes about a quarter of the time. | The same, and it has met only clean files. |
