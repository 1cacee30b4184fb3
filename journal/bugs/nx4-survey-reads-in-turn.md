# NX4: the survey of samples falls behind at 1,000 areas

**Found by** a model that ran 1,000 areas on separate machines. In three sites, a period took 2 to 4 minutes, and no pass finished. So availability and flows were missing.

**Cause.** The areas were read one after another, with three round trips for each look, and a pass saved its flows only at its end. A profile found a second cause: each area's job carried the whole cluster's settings, which were pickled and unpickled every time. With 1,000 areas and their standbys, that was over half of a worker's time.

**Fix.** Four workers read an area each, two looks at a time, and the settings are pickled once. Above 250 areas, a pass takes one period, so each is saved when it is done. The report of an earlier day waits for no pass over today.

The survey also asks for less. Left alone, it reads each period once, when it has settled, where it used to read a draft too. And it reads ten windows of a period from the ledger, where it read all 300.

| `bench survey`: 1,000 areas with standbys, stores 40 ms away, one run each | One period |
|---|---|
| Before | 353 s |
| Four areas and two looks at once | 59 s |
| And the settings pickled once | 37 s |
| The limit of that design: 250 times three round trips | 30 s |

All gave the same shares for the 30,000 PMUs. Each more worker would take 60 MB, and the period has 600 s, so it stays at four. Several areas in one worker would need fewer processes, but then the kernel could not end a liar's part alone.

**Test.** `test_nx4_*` in `tests/gateway/history/test_survey.py`.
