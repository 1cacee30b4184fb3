# Trials that are not in the product

Each patch was made on the code shortly before this page. Delete it once it is applied or given up.

| Patch | What it does | Why it is not applied |
|---|---|---|
| [`fast-swing-odds.patch`](fast-swing-odds.patch) | Moves a swing above 5 Hz down to 4 Hz, where the network judges it. | It [misses half as many again](../swing-odds.md#above-5-hz) as the rule that it would replace. |
| [`study-leaps.patch`](study-leaps.patch) | A calm area of a study looks at one window in five. That saves a third of the time in a calm archive. | It [calls windows quiet that nothing looked at](../study.md#skipping-calm-spans), and still misses the goal. |
