# The estimator after the fixes of ES1 to ES15, beside 0.5.0

Each cell is the new estimator, with 0.5.0 in brackets. The core grids are `bench accuracy core --areas 40 --grids 55 --seed 71000`. Their answered share was looked at
for three settings of the check for a fall, so it is not quite a held-out figure. The traps are the three controls with ringdowns and seven others, on seed 91, which nothing was tuned on.

| | Core grids, 40 areas | Ten traps |
|---|---|---|
| Modes published | 8,340 (8,781) | 1,750 (1,958) |
| Wrong | 16 (17) | 3 (3) |
| Of those, too safe | not counted | 2 (2), both in `rough_forcing` |
| `quiet` in a swing | not counted | 0 (0) of 767 windows |
| Breaches of P4 | 0 (0) in 3,140 windows | not counted |
| Answered, under attack | 92.0% (94.6%) | |
| Answered, no attack | 91.6% (94.1%) | 79.9% (90.6%) of the controls' 626 modes |
| Honest areas excluded | | 1 (22) |

**The cost is mostly the check for a fall.** It withholds 2.3% of the core grids' answerable modes. The controls lose far more, and their loss was not split between that check and the end of repeated votes.
These grids seldom have a fall in damping, so they show the cost and not the gain. Each bug's own page has that.

**Outside cases.** With the first, wider check for a fall, the 23 field cases had 6 wrong readings of 81 (4 of 92), and 12 modes found of 15 (11). None said `quiet` in a swing. Three of the wrong
ones are a mode of 10.5% in `npcc_line_43-50`, which both releases read at about 5%. Its intervals had held the truth only while repeated votes widened them.

The ISO New England alarm rises at the same time. The Cup's mains recordings raise more alarms, all in `Test_32.wav`, which swings by up to 100 mHz. Its tone of 38 mHz at 4.27 Hz
now raises its alarm 30 s sooner.

**Not measured:** 400 areas, the hard families, the other traps, `bench ambient`, `bench detection`, and the cost in processor time and delay.
