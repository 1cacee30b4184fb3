# Teaching the votes that a mode can collapse

## The problem

A slow mode that falls to almost no damping swells, and then keeps its size and its phase for minutes. A forced oscillation at the mode's frequency does the same. The votes' network had seen far more such tones than such falls, so it often chose the tone, and the mode had no warning ([NE4](bugs/ne4-undamped-slow-mode-has-no-alarm.md)).

We traced the four seeds that failed. In each, the network's own odds of a tone ended the votes. The rule for a size that is too steady came later, or never. So no change of a rule could help, and [the next thing to try](ambient-recovery.md#what-lost) was to fit the votes again.

## The options

A whole new fit takes about two core-hours, by our estimate. So the fitted network was refined for a few steps, on hours with collapses and on 15,600 new hours of the old kinds. The interval's network was left as it is.

These rows are single votes on held-out hours. The error is that of a steady mode's damping, in its logarithm.

| Refinement | Error on usual hours | Modes under 1% that are taken for a tone | Those that warn | Healthy modes that warn |
|---|---|---|---|---|
| None | 0.274 | 7.4% | 49% | 0.21% |
| A: collapses, and hours with uneven dampings; 2,000 steps | 0.281 | 1.8% | 70% | 0.26% |
| B: collapses only; 1,000 smaller steps | 0.279 | 2.3% | 67% | 0.22% |
| Half of A's change to the weights | 0.275 | 3.3% | 61% | 0.23% |
| Half of B's | 0.275 | 3.7% | 58% | 0.22% |
| Three tenths of B's | 0.274 | 5.0% | 55% | 0.22% |

We had guessed that small steps would leave the usual hours alone. They did not, but going only part of the way from the old weights to the new ones keeps much of the gain and almost none of the loss.

The next rows are whole fleets, and were used to choose. The areas' traces were made in one piece and given straight to the ambient series, with a record in each 16 s, or 96 s on the ordinary days. So they differ a little from the manual's figures.

| | None | B | Half of A | Half of B |
|---|---|---|---|---|
| 24 collapses at 0.15 to 0.25 Hz: mean seconds to the alarm | 169 | 106 | 113 | 117 |
| 12 ordinary days from seed 91000: covered; narrow | 79.0%; 60.2% | 77.7%; 59.0% | 78.6%; 62.8% | 78.6%; 60.4% |
| Their false warnings, in 16 hours | 0 | 1 | 0 | 0 |
| The unseen generator, seed 71: covered; narrow | 84.0%; 50.3% | 83.7%; 48.7% | 83.8%; 52.1% | 83.9%; 49.9% |
| Its misleading figures, of about 3,350 | 30 | 27 | 36 | 26 |

B loses answers, and half of A misleads more. Half of B is level on both sides. But when it was fitted again from the recipe, one record of [UW2](bugs/uw2-forcing-draws-modes-to-it.md)'s first case listed a range of 1 to 60% at no mode. A third of the change did so too. **Three tenths ship,** as the largest share that we tried which keeps every old case.

## Measured

These seeds were used for nothing else, and were run in the same way.

| | Before | Now |
|---|---|---|
| 21 collapses: mean seconds to the alarm; none within seven minutes | 172; 1 | 140; 0 |
| The unseen generator, seed 72: covered; narrow | 83.7%; 48.8% | 83.5%; 48.6% |
| Its misleading figures, of about 3,300 | 3 | 1 |
| Its 8 falls and slides: mean seconds to the warning; falsely safe | 59; 13 | 49; 13 |
| 12 days on which a tone starts at a mode: covered; narrow; false warnings | 84.3%; 58.0%; 0 | 84.3%; 58.8%; 0 |

NE4's own case, which goes through `analyze`, fails on none of the 20 new seeds from 220. The old weights were not run on those. They fail on 4 of the 20 seeds from 200, and three of those four now pass.

On the 12 ordinary days above, the shipped weights cover 78.8% of the time, are narrow for 60.7%, and give no false warning.

The network has the same shape, so an area's work is the same. The weights came from the recipe's own functions and seeds, starting from the network that shipped before.

## What is left

- The week of ordinary days, which gives the rate of false warnings, was not run again. Nor were the recordings of wall sockets.
- The interval's network is fitted to the votes before their refinement. Fitting it to a whole refinement might make that safe, and would gain about twice as much.
- Hours with uneven dampings halved the lean of a poor mode's votes (OD1), from 21 to 11%, and made more intervals narrow. They need a new interval network too.
- The falsely safe time (JE4) did not move with any of these weights.
