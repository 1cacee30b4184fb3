# Trials that are not in the product

Each patch was made on the code shortly before this page. Delete it once it is applied or given up.

| Patch | What it does | Why it is not applied |
|---|---|---|
| [`swing-odds.patch`](swing-odds.patch) | Judges each swing by a fitted network's odds, and mends JE24. It has its own page for the journal. | On [the unseen generator](../unseen-generator.md) it takes 10.2 s for 0.8.0's 17.7, but raises 6 false alarms for 4. Most of its slow tests have not run. |
| [`hidden-steps.patch`](hidden-steps.patch) | Adds a generator of hidden steps of power after a loss. | Training on it changed nothing. It is meant for testing a fit that finds those steps. |
