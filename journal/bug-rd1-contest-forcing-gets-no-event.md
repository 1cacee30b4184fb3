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

The fourth row was then built for terminals alone, as the frequency has a default in mHz: the weight in `AmbientLevel.powers`, and the pause in `BankReading.teach`.
The recording got a `poorly_damped` event and an advisory at 60 s, so the test passed. The ISO New England event's notices and alarm did not change.

**Open.** That change was not kept, for two reasons.

- The event then names area 2401 as the source, with a margin of 100 at 60 and 62 s. The contest's solution key was not at hand to check that, and it is in doubt: the area is named in only 3 of the 19 windows from 54 s on.
  Areas whose level still hides the swing send no flows and are not counted as unheard, so this may be [RD2](bug-rd2-contest-bystander-named.md) again.
- In the first 130 s of 60 quiet areas with three terminals each, 3 of 3,060 windows had a swing. None has now.

The next step is to check that source against the key. If it is wrong, areas must send flows for a swing that others have named before the change can be kept.

**Test.** `test_rd1_*` in `tests/known/test_admitted_contest.py`, which is expected to fail. It skips without the contest's recordings, and `tests/support/contest.py` says where they are.
