# The witness rule

*The rule stands, but [witness-gates.md](witness-gates.md) replaces the gates after it. "Ballots" and "openings" here are the areas' local estimates and reports.*

## The problem

P4 must hold whatever the solver did, so it has to follow from the ballots alone. The first rule,
from the prototype, asked that a majority of nearby entries lie within half a tolerance of the root.
It needed a ballot's entries to be 0.07 Hz apart, so it could never publish close modes. It also
refused whenever the root missed a narrow interval, so a liar who moved the root a little cost an answer.

## What was chosen

The rule bounds the honest median directly ([method.md](../docs/method.md)). Three changes did the work.

- **An area votes with its nearest entry.** No spacing is needed. The price is a proof that both
  runs find the same peak, which is what the trap and its guard are for.
- **The tolerance is split unevenly.** The honest-only run's root has only to be near its own
  median, which it knows exactly. So that part gets 0.25 point, and the doubt about liars gets 0.75.
- **The root is held inside the certified box**, as a constraint of the ADMM. The rounds can then
  cause neither a breach nor a refusal.

## Options measured

The ballots of 88 tuning grids of 100 areas (1,231 answerable modes) were stored, and replayed
through each rule with the root at the median. The liars are the tenth with most leverage, and vote 8
points high. Each table is from one version of the local fit, so compare within a table only.

| Rule | No attack | Liars | Liars, and a tenth more silent | Furthest from honest-only |
|---|---|---|---|---|
| Even split, as in the prototype | 91.1% | 90.1% | 85.8% | 0.50 |
| **0.25 and 0.75** | 91.7% | 90.9% | 88.0% | 0.69 |
| The same, ignoring silent areas | 91.7% | 90.9% | 90.0% | 0.69 |

Ignoring silent areas would meet P4 to the letter, which speaks of the samples that a version used.
It was rejected: whoever can delay honest areas could then choose the electorate, and a record could
be far from what `analyze` finds in the full recording. Counting them costs 2 points when a tenth are
silent. A split of 0.15 and 0.85 gained 0.1 to 0.2 more, but leaves the fit too little room.

| Reach of an entry (earlier local fit) | No attack | Liars | Liars and silent |
|---|---|---|---|
| 0.02 Hz | 89.0% | 87.9% | 85.0% |
| By damping only | 89.2% | 88.1% | 84.9% |
| By error only | 89.0% | 88.4% | 85.3% |
| By both, near what was chosen | 89.2% | 88.5% | 85.5% |

## Taking out the slack

The first proof gave away three things that it did not need.

- **Areas that change their vote inside the trap** counted as unknown, though their votes are known at
  every tick. The range is now taken tick by tick.
- **The honest run's root** was allowed 0.25 point beyond either end of the range. But it must also stay
  near its own range, whose foot is never above the attacked run's middle vote. Using that lets the
  range be 1.8 points wide instead of 1.5, and no box became smaller.
- **A malformed opening** counted as a silent honest area, on top of `f` liars. It now counts as
  absent. Taking it off `f` as well would be sound too, but then a bug that garbles openings would
  quietly use up the budget.

On the stored fits of 244 tuning grids (16,282 answerable modes, with and without attack), the modes
lost as `witnesses_disagree` or `too_few_areas` fell from 193 to 104. About a third of those gained
were then more than a point from the truth, since wide ranges belong to hard modes. The furthest shift
from the honest-only run rose from 0.75 to 0.89. Letting the root go 0.4 from its median, and not
0.25, gained 6 modes and lost 6.

Areas that forge NaN still count as silent. To an area they look like a dead link, and the case
against ignoring silent areas holds for those too.

## The gates after the rule

These only withhold, so they trade answers against misleading modes. The rows are for 172 tuning grids
of 40 areas, with the fit that ties modes to one disturbance and the root at the median.

| Gate | Answered | Misleading |
|---|---|---|
| Standard error up to 1.5 points | 95.62% | 49 of 26,830 |
| Up to 2 | 95.74% | 83 of 28,115 |
| Up to 2.5 | 95.85% | 89 of 28,656 |
| Up to 1.5, after widening it when some areas saw a disturbance | 95.44% | 40 of 26,413 |
| Up to 1.5, and widened only afterwards, which was kept | 95.62% | 45 of 26,830 |

With the earlier fit, the limit of 2.5 had gained about 0.7 point at no cost, and was nearly taken. Asking
2 standard errors above a tone's range, and not 3 above zero, was kept: 2 above zero gained 0.3 point. A
guard of 3 mHz gained 0.1, but a root may lie 5 mHz from its peak, and so nearer to another.

The limits were then set together with the error's own scale, on 110 fresh grids of 40 areas.

| Factor on the votes' errors | Limit: points, or share of the damping | Answered | Misleading | Coverage |
|---|---|---|---|---|
| 1.1 | 1.5, 0.125 | 95.24% | 0.32% | 98.3% |
| 1.1 | 1.5, 0.2 | 95.65% | 0.40% | 98.2% |
| 1.3 | 1.5, 0.125 | 95.01% | 0.09% | 99.2% |
| 1.3 | 1.8, 0.2 | 95.65% | 0.11% | 99.0% |

**1.25, with 1.7 and 0.2,** was chosen, to keep coverage under 99%. Over these and 216 other grids it
answers 95.9% against 95.7%, with 0.17% misleading against 0.21% and 98.7% coverage. Wider intervals
make no estimate better: they only admit more of the error.

## What failed

- **Expecting the rule to be the bottleneck.** Liars cost about 1 point of answered share. Of the
  8 points lost without them, most are heavily damped, overlapping modes on which single areas
  scatter by 3 points. The median of those votes is often right, but 10% of the voters could move it
  by more than the tolerance, so no rule on these ballots can certify it.
- **A second ballot, cast after seeing the plan,** would resolve such modes better. Liars influence
  the plan, so the two runs would no longer share their honest ballots. Dropped on paper.
- **Weighted votes.** A liar claims the greatest weight, while honest weights only thin the votes
  near the median. Dropped on paper.
- **Publishing the better attended of two peaks under 0.02 Hz apart.** Liars could choose which, and
  a checker would compare two different modes. Both are now withheld.

## Can the property test fail?

Eight weakenings of the rule were tried one at a time, such as leaving `f` out of the rank, or the guard
out of the trap. The random ballots caught seven. The eighth, leaving silent areas out of the trap,
got a test of its own. Eight more were tried on the tick-by-tick rule, such as a rank that is one too
low or a missing side of the box, and all were caught.
