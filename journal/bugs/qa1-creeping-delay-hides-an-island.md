# QA1: a link whose delay creeps hides an island

**It is fixed in part.**

**Found by** a model that tested wrong clocks from outside.

**How it showed.** Three areas of seven ran 200 mHz above the rest, while their link's delay grew by 5 ms a second. No window had a notice, and the grid's state was `well`.

**Cause.** Frames that come ever later are taken for [a slow clock](../clocks-and-islands.md), which excuses any offset up to what such a clock would add. A queue that fills gives the same arrivals.

**Fix.** A wrong clock shifts the frequency as soon as it drifts. So when a drift first passes 80 mHz, the area checks that its own frequency has moved by half of that. If not, the drift excuses only what the frequency did move, and 40 mHz at most, until it ends (`DriftCheck`).

Six kinds of clock fault ran on eight new seeds each, in 6 areas of 40. Each cell gives the runs of 48 with a false notice. None was confirmed.

| Mean jitter | 0.2 ms | 1 ms | 2 ms |
|---|---|---|---|
| Before | 0 | 0 | 2 |
| With the check | 0 | 0 | 6 |

**What failed.**

- The coordinator excused an offset only if it was about as large as the drift. But an area reports the largest drift of the last 24 s. So a clock that stepped from 3,000 to 500 ppm gave a confirmed island on 4 seeds of 4, at any jitter.
- The check first excused nothing of a drift that was not borne out. Jitter of 2 ms can make 30 mHz read as 80, and such a clock then got a notice.

**Open.** A creep of under 1.3 ms a second is not checked, since the grid's own wander is as large. It can hide an island of up to 110 mHz. So can a faster one that begins with the island and is about as large, which is just what a wrong clock gives. To end the first, an area would have to report its drift for each stretch, so that the coordinator could take it off exactly. That has not been tried.

**Test.** `test_a_link_whose_delay_creeps_*` in `tests/estimator/area/test_clocks_and_islands.py`. Its last case is expected to fail.
