# The standard error, the gates and the range

*[remaining-misses.md](remaining-misses.md) later changed the gate on frequency, and the error of a mode with few witnesses.*

## The problem

The witness rule bounds what liars do. It says nothing of whether the honest areas are right. Three sets
of cases pull the gates apart: the accuracy benchmark wants few misleading modes, the outside traps'
controls want modes published that can be known only to a point or two, and on the outside simulators'
grids the honest error was 1.4 times the stated one, where on ours it was 0.6 times.

## The error

Every candidate of 126 tuning grids, one seed of the traps and the 23 outside cases was stored with its
true error, and formulas were searched over that table. What told the outside grids' wrong modes from
right ones was the votes' scatter, 1.6 points in the median against 0.6, and how few areas saw the mode.

| Error, and gate in points | Core answered | Misleading | Controls answered | Traps wrong | Outside wrong |
|---|---|---|---|---|---|
| 1.2 of the 10th percentile, 0.35 of the scatter; 1.7 | 93.4% | 0.26% | 64% | 0.92% | 9 of 48 |
| The same, with no gate at all | 95.6% | 0.83% | 93% | 2.14% | 20 of 83 |
| 0.9 of the median, 0.6 of the scatter; 3 | 94.4% | 0.31% | 84% | 0.75% | 9 of 65 |
| 30th percentile, 0.5 of the scatter, up to 50% more if few see it; 3 | 94.7% | 0.20% | 80% | 0.57% | 7 of 60 |
| **About the same, with 0.6 and 80%; 3** | 94.1% | 0.15% | 79% | 0.43% | 4 of 51 |
| The search's best: wider still; 3.9 | 94.6% | 0.06% | 82% | 0.32% | 2 of 56 |

The search's best was not taken. It wins by making intervals so wide that nothing can be wrong: the
typical error of a sharp mode rose by half, and it published dampings of ±8 points. Wider intervals make
no estimate better. The scatter in frequency added nothing.

On 88 fresh core grids, with a later local fit, that row answered 91.5% where release 0.2.0 answered
94.3%, and no gate at all 94.7%. The wide error was withholding loud modes in the first windows after a
fault, because it could not rule out a tone. There the range is now enough. With a gate of a quarter of
the damping for well-damped modes, that gave 92.9%, with 0.07% misleading against 0.14%.

| Tried on top of that | Core answered | Controls answered | Traps wrong |
|---|---|---|---|
| **Nothing** | 92.9% | 85% | 9 of 1,179 |
| Up to 50% more if few see it, and not 80% | 93.3% | 89% | 17 of 1,246 |
| The model fails at 35% of the witnesses, and not 60% | 92.4% | 84% | 9 of 1,150 |

That last gate was worth 0.2 point, and was taken out again. On the first held-out grids it let through
half of the misleading modes: blurs of two modes at 15 to 20%, 0.04 Hz from either. Those seeds gave
93.4% answered and 0.26% misleading, and having been read were not used for the reported figures.

So the gates give up about a point of answered share for half the misleading modes. Letting the root go
0.4 or 0.5 point from the votes' median, and not 0.25, lost 2 or 3 of 288 modes on hard grids.

The outside cases that stay wrong are faint modes that every area reads low, such as 5.5% for 10.5%.
One draw of load noise sustained them, and nothing in the votes shows it.

## The range

| Bound on the honest estimate | Finding |
|---|---|
| The certificate's own range | Most withheld modes have no trap, so no range. Dropped on paper. |
| **Every tick within 0.02 Hz at which the honest balance could turn** | Always exists, with a three-line proof. |

| Margin for the truth | Holds it: benchmark, outside | Under 10 points: benchmark, outside |
|---|---|---|
| 1.96 of the standard error above | 98%, 95% | 19%, 3% |
| 1.96 of the sharpest votes' error | 87%, 72% | 93%, 77% |
| The median error and 0.4 of the scatter, 1.5 below and 2.2 above | 97%, 83% | 83%, 61% |

The product is a little wider than the last row. So a withheld mode's range can be narrower than the
interval that it would have had if published. The range is an estimate; the interval backs a promise.

## What it cost

On the reported core grids, with no attack, release 0.2.0 answers 97.7% with 0.25% misleading, and this
design with the new local fit 96.4% with 0.30%. It covers a band twice as wide, and
excludes 0.19% of honest areas where that release excludes 0.52%.
