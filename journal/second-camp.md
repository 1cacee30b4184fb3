# Telling a second camp from honest disagreement

*An island is [found by its frequency](../docs/results.md#islands), and is not taken for a camp.*

## The problem

More than `f` forgers must cause a refusal when they show. The first test was simple: more than
`1.25 f` votes within 1.5 points of each other, far from the median by their own errors. With no
attack at all it refused the windows of 9% of answerable modes. A region that blurs two close modes
is as coherent as any plot, and as sure of itself.

## Options measured

88 tuning grids of 100 areas, with and without 30 forgers who add 3 or 5 points. Only windows with an
answerable mode count. The forged columns rest on about 20 windows each.

| Test | Honest modes refused | +3 refused | +5 refused |
|---|---|---|---|
| Size and distance only | 11.1% | 68% | 50% |
| On two modes at once | 2.3% | 40% | 22% |
| The camps share a frequency | 5.5% | 68% | 50% |
| Few votes between the camps | 1.9% | 52% | 50% |
| **Both of those** | 0.6% | 52% | 50% |

Blurring moves a pole in frequency as much as in damping, and leaves a trail of votes between the two
sides. Where forgers were not refused, they had mostly calmed the mode until they no longer voted on
it. With 30% forgers at +10, `bench accuracy` found no misleading mode among those still published.

## The margin

With a limit of exactly `f`, the liars need only join one honest outlier to force a refusal. The first
limit was `1.25 f`, so a camp of 41 to 50 in 400 was not refused. Forgers usually shift several modes,
whereas an honest area seldom errs with them on two. These are the shares of 154 answerable windows
refused, on tuning grids of 100 areas. The camps add 5 points to every mode that they vote on.

| Limit | Camp of 11 | 12 | 15 | 10 liars at +3 | 10 liars who see all votes and join outliers |
|---|---|---|---|---|---|
| `1.25 f` | 1% | 0% | 78% | 0.6% | 4.5% |
| `f` | 53% | 75% | 85% | 3.2% | 17.5% |
| **`1.25 f`, or `f` on two modes** | 23% | 40% | 79% | 0.6% | 5.2% |

None of the three refused a window without attack, or under the benchmark's own attacks. A limit of
`f` would let liars within the budget silence one window in six, which is worse than outvoting a camp
just over it. No limit refuses every camp, because some of its areas cast no vote or an unsure one.

## The rule for two modes was removed

It refused a window if more than `f` areas formed a camp on two modes. One honest area with a poor fit errs on all its
modes at once, and the liars need only copy it: 359 areas that agreed were refused in every window. That input is the same
as `f + 1` forgers, so no rule can refuse the one and answer the other. The promise is for `f` liars, so the limit is
`1.25 f` again, with the figures of the table's first row.
