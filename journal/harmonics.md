# Telling a harmonic from a mode

## The problem

A severe fault gave [a mode that does not exist](bugs/ne3-harmonic-published-as-a-mode.md). No generator of ours was both nonlinear and driven hard, so `bench/learn/ringdowns/severe.py` was written. It has two to four regions, ties at 10 to 42°, and swings of up to 250 mHz.
On 60 of its grids, 161 of 1,548 published figures lay at no mode, and so did 248 listed ranges. Nearly all lay at the sum of two louder poles. None of the published ones lay at a difference, which decays too fast to be read.

## The options

Frequency alone is no test. In the linear generators, 7% of the true figures lay within 0.04 Hz of the sum of two louder ones.

A harmonic's angle is about the product of its parents' angles, in radians, times a factor that the tie's angle sets. That factor was under 0.3 for 96% of the false figures, and under 1 for all. It is what protects an ordinary ringdown, whose angles are small.

These rows replay the 60 grids, and about 600 linear cases with 3,638 right answers. All of them were used for tuning.

| A reading is a harmonic if it matches | False figures left, of 161 | False ranges left, of 248 | True figures lost on linear grids | Answers lost |
|---|---|---|---|---|
| The pole, and a factor under 0.5 | 3 | 8 | 48 | 15 |
| The same, unless the cosine of its phase is over 0.9 | 3 | 9 | 26 | 6 |
| The same, with 0.8 | 3 | 10 | 20 | 4 |
| The same, with 0.7 | 4 | 13 | 17 | 2 |
| A factor under 0.7, and a cosine of 0.8 | 3 | 10 | 32 | 6 |

The cosine's limit is 0.85. The phase works because a short circuit starts every mode's speed at its peak, while a harmonic's speed is a quarter of a turn from that. It does not help after a trip, or for a third harmonic.

## Three wrong guesses

1. The first limits allowed only for the harmonic's own error. Two of 40 runs of the original case then kept one false figure each. A very wide swing speeds up as it shrinks, so its own damping is read roughly, and too low. The limits now allow for the parents' errors too, and reach 2 points above their damping.
2. The phase is no test where a true mode lies near the harmonic, since that turns it and magnifies it. One of 260 grids published 1.7% for 15 windows, where its mode had 6.6%. So a match within 0.004 Hz and 0.4 point now counts at any phase, up to a factor of 1.
3. With the parents' errors, a factor of 0.6 hid 28 answerable true modes on 420 core grids. Nine harmonics in ten have a factor under 0.3, and nearly all those modes were over it. So a larger reading must now match more closely, which leaves about 6 of the 28.

On 80 new grids, 1 of 1,915 figures lies at no mode, where release 0.9.0 has 223 of 2,102. That was with [weights that are not shipped](fourth-fitting.md). With the shipped ones, the original case has no false figure on its 20 seeds, nor on 20 with other frequencies, dampings, ties and sizes.

This rule and those for [blends](fourth-fitting.md#blends) cost a few answers. On `bench calibration`, the core went from 91.8 to 91.6%, and `machines` from 92.5 to 91.9%, with as many misleading figures.

## What liars can do

A parent needs a quorum, and each figure is a median or has a rank that allows for f liars. Wherever the honest areas alone would list a peak, they are the majority of its votes. So liars can tip a marginal case, as they can with any other check, and no more.
The rule only withholds, so P4 holds as before. It changes no notice, so P6 does too.

## What it does not mend

A true mode that lies at the harmonic, with the same damping and a small size, is lost while its parent is loud. The parent may be about half a point better damped, and then [neither raises an alarm](bugs/qg5-weak-mode-passes-as-harmonic.md).

A swing that nearly parts the grid changes its frequency by 4% within a window. Its own figure is then often withheld, and only a range and the notices tell of it.
