# Rounds that the leader works out by itself

*The areas are now asked [only twice](two-trips.md).*

## The problem

A solve took 3 to 8 rounds, at 15 ms each for 400 areas and 37 ms for 1,000. In `bench delay
--timeline` at 400 areas, the time from round 1 to the verdict was 40 ms in the median window, and
64 ms in the slowest tenth. A round is one wake-up of every area, and [tuning](stragglers.md) did not
make that cheaper. Stopping sooner had cost the naming of weak poisoners.

## The options

An honest reply is affine in its target, and the area's curvature is nearly diagonal. So after the
three replies that reciprocity needs, the leader knows nearly what each area would say next.

43 ringdown windows of 400 areas were solved under each attack, with the loudest tenth lying. The gap
is a window's largest change in damping, in points, from the solve that asks in every round.

| After round 3 | Gap, mean | most | Informed poisoners of 2 points named | Adaptive liars named |
|---|---|---|---|---|
| Ask the areas | | | 96.6% | 12.0% |
| Stop | 0.011 to 0.033 | 0.17 | 93.5% | 9.2% |
| **One curvature a mode, from the last two replies** | 0.002 to 0.008 | 0.065 | 96.6% | 12.0% |
| A secant model from all three replies | 0.001 to 0.005 | 0.042 | 96.6% | 12.0% |

The answered share was the same in every row, and so were the honest areas excluded, to 0.02 point.
The simpler model was chosen: the stopping rule itself leaves 0.04 point. `bench solver` runs the
first three rows.

P4 is untouched, since the witness rule assumes nothing of the solver, and a foreseen reply is clipped
and weighed as a real one is. The price: an area with fewer than three replies in time is not tested
for reciprocity in that window, where a fourth round used to give it another chance.

## Not taken

The same model could guess the second round too, and save another round trip. Little of ADMM would
be left: that is the one-shot exchange of [consensus-solver.md](consensus-solver.md), done worse.
