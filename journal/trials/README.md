# Trials that are not in the product

Each patch was made on the code shortly before this page. Delete it once it is applied or given up.

| Patch | What it does | Why it is not applied |
|---|---|---|
| [`fast-swing-odds.patch`](fast-swing-odds.patch) | Moves a swing above 5 Hz down to 4 Hz, where the network judges it. | It [misses half as many again](../swing-odds.md#above-5-hz) as the rule that it would replace. |
| [`study-blocks.patch`](study-blocks.patch) | Cleans a minute of a table at once, and slices the windows from it. A study takes about a quarter of the time. | It lets the rules see a minute ahead, so records could depend on where a study began. It has met only clean files. |
