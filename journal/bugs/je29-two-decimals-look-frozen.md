# JE29: a calm grid in two decimals raises alarms about the monitor

**It stays open, as the values cannot tell.** `analyze` and `status` name the stations that have two decimals, with the cure, and so does the runbook. The alert itself cannot, since a record does not say why an area is silent. The rest of this page is its history.

**Found by** a model that read the journal and the manual, and then tried it.

**How it shows.** With frequencies in two decimals and no angle, every area was `silent` on 2 of 2 calm grids, which raised `unseen` and `blind`.

**Cause.** Such a frequency rests on one value, just as a frozen sensor's does.

**Tried,** on 30 areas of three sensors in two decimals, each with a random offset from the step. Each ran calm, and again frozen.

| A sensor vouches | Calm windows that are `silent`, of 2,730 | Frozen windows that are vouched for, of 540 |
|---|---|---|
| **If it has moved within 4 s** | 551 | 0 |
| If it has moved within 20 s | 340 | 51 |
| Always, as if a map stated its step | 13 | 540 |

**It stays open, and no fix is possible from the frequencies alone.** A grid that rests within one step gives a column of `60.00`. So does a concentrator that has frozen while the grid swings.
Whatever ends these alerts therefore says `quiet` during that swing, as in [ES43](es43-outage-filled-with-a-line.md). An angle or a third decimal ends the alerts.

**Test.** `test_je29_` in `tests/known/test_swings.py`.
