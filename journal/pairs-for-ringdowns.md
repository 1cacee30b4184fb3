# Fitting ringdowns over pairs of areas

## The problem

One area cannot part overlapping modes, or a swing from the common fall in frequency, and most of what
the window series misses is of that kind. Two areas far apart could. With fixed pairs a liar spoils only
its own, so the witness rule carries over, with `f` spoiled votes among half as many.

## The trial

Area `i` of `n` was paired with area `i + n/2`. The product's own fit ran on both areas' sensors
together, or on their differences, and the pairs' votes went through the product's solve with the same
`f`. Nobody lied, and each window was solved without memory.

| Cases | Single areas | Both areas' sensors | Differences |
|---|---|---|---|
| 7 outside ringdowns: of the centrally found modes, published rightly | 7 | 5 | 6 |
| The same: wrong, of those published | 1 of 36 | 1 of 24 | 3 of 26 |
| Traps' ringdowns of 10 to 25 mHz: answered, of 128 | 101 | 104 | 109 |
| Of 40 to 120 mHz, of 144 | 141 | 142 | 143 |
| Of 5 to 10 mHz, of 44 | 27 | 25 | 27 |
| 24 `damped` grids of 100 areas: answered, of 110 | 103 | 96 | 97 |
| The real ringdown of 95 stations: modes listed | 0 | 0 | 0 |

The earlier fit, in C, gave the same picture: 6, 6 and 4 outside modes, and 95, 89 and 90 on `damped`
grids. The mean of each area's sensors, in place of all of them, did worse still (82).

## Why not

Pairs gain a few answers where load noise is common to all areas, and lose more on the grids that they
were meant for. The likely cause is that a mode needs `2f + 1` votes from half as many, and liars
then hold a fifth of the votes. They would also need each area's samples at its partner within the window's delay.

The fit was tuned for single areas, and pairs were not chosen by distance, so this is no ceiling. The
[ambient series](../docs/results.md#damping-on-a-calm-grid) does use pairs: it has minutes to exchange a trace, and much more to gain.
