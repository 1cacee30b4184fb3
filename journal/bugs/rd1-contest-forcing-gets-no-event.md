# RD1: a forced swing of 12 MW gets no event

**Found by** the model that compared 0.5.0 with 0.3.0 on public recordings.

**How it shows.** In case 4 of the 2021 IEEE-NASPI contest, a plant forces the grid at 0.379 Hz, with up to 3.1 mHz and 12 MW. There is no notice, event or alarm. 0.3.0 gave a confirmed event.

**Cause.** The swing is learnt as the ambient level. On the line where it is largest, the filter reads about 1.6 MW before the fault at 27 s. But a terminal's level starts at 6 times the
spectrum's floor, and that default counts as two of the filter's lengths, so the level is still 6 MW at the fault. The swing of 11 to 16 MW is then under the 3.2 times that stop learning.
By 46 s the learnt mean is the swing's own size, and the level stays at its cap of 5 to 8 MW. The frequency's level goes the same way, from 0.75 to 1.7 mHz.

**Tried.** The 46 areas' signals were replayed through the detector, with less weight for the default, and with no learning for 28 s after a disturbance.

| The default's weight, in filter lengths | Learning pauses | Areas that name the swing after 56 s | Their windows |
|---|---|---|---|
| 2, as now | no | 0 | 0 |
| 2 | yes | 7 | 18 |
| 0.25 | no | 10 | 51 |
| 0.25 | yes | 19 | 298 |
| 0.05 | yes | 26 | 365 |

**Fix.** The fourth row was built for terminals alone, as the frequency has a default in mHz: the weight in `AmbientLevel.powers`, and the pause in `BankReading.teach`. With a weight of 0.5 or more, no area names the swing.
The recording now gets a `poorly_damped` event and an advisory at 60 s.

That alone named area 2401 as the source, although it takes in more energy than it sends on. What arrived there counted as coming from outside the metered grid, since no other area said that it had sent it.
But the swing is only 5 times ambient there, and 40 areas or more did not see it at all. Now, if the swing is under 7 times ambient in the area that would be named, areas that send no flows count as unheard. The event names no source.

**Test.** `test_rd1_*` in `tests/offline/test_contest.py`, which skips without the contest's recordings, and in `tests/estimator/test_under_attack.py`.

**Cost.** A new area's terminals reach their usual sensitivity sooner, and so also their usual false swings. In the first 90 s of 150 quiet areas, 2 of 4,650 windows had an `oscillating` swing, where none had.
On 9 healthy grids that had just started, areas reported ringdowns 7% more often, and gave no warning.

The contest's other 12 cases keep their alarms. Their alarms move both ways, as more areas see each swing. The emergency comes 2 s sooner in case 3 and 2 s later in cases 9 and 10. Case 13 gains one, and case 11 stays an alert.
In case 7, four short unconfirmed alarms now rise beside the confirmed one, for the same swing. The ISO New England alarm rises and escalates at the same times.
