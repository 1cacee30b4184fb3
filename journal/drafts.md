# A draft of the fit, confirmed at the close

## The problem

In 0.4.0 the p99 delay at 400 areas was 0.46 s. All areas work at the instant of the close, and each millisecond of an area's work there costs 12 ms on
32 vCPUs. The fit was up to half of that work, and in the first windows after a disturbance every area must fit.
[An earlier draft](early-fit.md) kept its verdicts whatever came after it, and lost answers. Since then, [turns](turns.md) had given us a test of a fit on newer samples.

## The options

| Design | Outcome |
|---|---|
| Fit the window that has just closed, and vote with it from the next | Not built. It costs no CPU, but every vote is 2 s older, and the first damping comes 2 s later. |
| Fit at the odd seconds, when an area ships | Not built. It suits renewals, but a second is too much of a first span of 7 s, and those windows set the p99. |
| Draft, then polish with the last samples | Not built again. It leaves about 3 ms at the close, and lost answers before. |
| Move detection ahead too | No. That only shifts the window, and makes every notice 0.4 s older. |
| **Draft without the last 0.4 s. Confirm at the close, or else fit afresh** | Built. One rule serves first fits and renewals. |

The draft is a function of the window's own samples, less their end. An area that made it early uses it only if those samples are still the same, so
`analyze` and `audit` get the same votes with no clock. Only a draft that has votes can be confirmed: a verdict of `quiet` or `too_uncertain` is always the whole window's.

## The result

`bench delay --duration 66 --seed 7304 --timeline`, one run each on the same idle machine. Other changes are in this too, such as a solve in two round trips.

| | 0.3.0 | With drafts |
|---|---|---|
| All but f reports: median; slowest tenth | 282; 350 ms | 92; 106 ms |
| p50; p99 | 0.39; 0.49 s | 0.19; 0.24 s |
| Cores | 5.96 | 4.02 |

The next table has the same code on each side, but for `turns.py`. Grids have 40 areas. The rule was chosen on the first row.

| | 0.4.0's turns | Drafts |
|---|---|---|
| Answered, no attack: 40 grids, seed 600, of 531 | 486 | 481 |
| 70 damped, faint and crowded grids, seed 700, of 640 | 541 | 556 |
| 50 grids, seed 800, of 689; and under attack, of 688 | 655; 658 | 657; 654 |
| Misleading, in all three | 5 of 7,389 | 7 of 7,457 |
| Onset to first right estimate, median of each | 8.7, 9.3, 7.9 s | 8.6, 9.5, 8.0 s |
| Six traps, seeds 31 and 32: wrong; controls answered of 388 | 16; 347 | 15; 356 |
| The same: honest areas excluded | 59 | 90 |

The exclusions got worse, mostly in `damping_step` (20 to 46). We did not find out why.

## What went wrong on the way

- **The forecast refused good drafts.** Twenty amplitudes on 30 points extrapolate badly even when the poles are right, and 40% of the drafts of a
  poorly damped grid's first spans were fitted twice. Chow's test allows for that, and refused 1 to 22% of them, by its ridge.
- **Repeats of short fits failed at the close**, up to 94% of them, so those fits were never made ahead. A fit of under 12 s is now always renewed.
  Dropping the rule on a span's growth as well answered 479 of 531, so it stayed.
- **The first damping came 0.4 s later**, as a draft of 7.8 s counted as an early estimate. That now goes by the span of the whole window.
- **Drafts in the first 5 s were wasted.** A fit that is refused as too early now says how long ago the onset was.
- **Drafts made overload no better, and perhaps worse:** 27, 16 and 2 windows answered on 4, 3 and 2 cores. An area that is 0.6 s late now makes no
  draft, and leaves the time to areas with no fit at all. That answered 30, 29 and 3, where 0.4.0 answered 29, 16 and 0 on a busier host, one run each.
- **A revision broke P4 with no liar,** as it had since turns began. It fitted afresh while `analyze` repeated votes, and at a ringdown's faint end the two
  differed by over a point. A revision now makes the same fit as its window did. An area that never reported that window still fits afresh.

## The price

A draft needs its own wake, and its own cutting out and conditioning: about 1 ms, in half of a ringdown's windows. [Kernels and work left out](kernels.md) paid for that.
A stream of 10 or 12 frames a second is not settled until the close, since it is resampled, so its area gains nothing.
