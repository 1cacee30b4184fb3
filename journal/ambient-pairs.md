# Pairs of areas in the ambient series

**Problem.** One area sees a grid's modes mixed. On the `damped` family, whose modes are at 13 to 29%
and overlap, the one-area fit published 6% of the visible modes. Current figures are in
[the manual](../docs/results.md#damping-on-a-calm-grid). Those here are from the tuning grids, of 40 areas with f = 4, but for the last table.

## Who is paired with whom

A liar spoils every vote that its trace enters. With disjoint pairs it spoils one of n/2 votes. On a ring,
where each area reads one trace and is read by one, it spoils two of n. The share is the same, and so was
the result: 70% of the damped modes published either way, and 61 against 54% under attack.

The ring won on plumbing. Every area still casts its own vote, with its own amplitude and phase, so the
record, the rounds and the witness rule stay as they are, at a budget of 2f. An odd count needs no
special case. Each area has one link in and one out, and no two must agree on anything. Disjoint pairs
would halve the CPU only if one of the two did not vote, and then half of a mode's shape would be missing.

Groups of three put 30% of the votes in doubt, and were not built.

Two ways to win back the doubled budget were thought through and dropped:

- *A liar's two votes are neighbours on the ring.* But among n votes there are about n/4 neighbours that
  are both below the median, and it needs only n/10.
- *Let each report say whether it is paired.* Liars could then change the budget, and step 4 of the proof
  needs the honest run to have the same one. So the budget is always 2f, even where nobody has a partner.

## A partner that is gone

If its reader abstained, a lost machine would silence twice its areas. So the reader fits alone. In the run
that P4 compares with, the reader of an *absent* area must abstain instead: if it voted alone there, each
liar would remove one vote and replace another, and the doubt would be 3f.

## The model

A 2 x 2 cross-spectrum, fitted by Whittle's likelihood. Each resonance has one shape in the two areas.

| Step | Damped: published; under attack | Error, rms points |
|---|---|---|
| One area, this code | 32%; 23% | 3.8 |
| Pairs, resonances added at a gain of 3 | 45%; 37% | 2.3 |
| The same, started from the true poles | 75%; 56% | 2.4 |
| A sharp peak must gain more than a blunt one | 63%; 49% | 2.7 |
| A prior that a grid's modes are damped alike | 70%; 56% | 2.1 |
| Gain 7, correlated drives, more steps (30 grids from here on) | 69%; 62% | 1.7 |

- **The search mattered more than the likelihood.** All areas share one draw of the load noise, so a chance
  peak on a wide mode's back is found by most pairs, and passes for a mode with 30 witnesses. At a gain of
  4, 32 such phantoms were listed beside 141 modes. At 7 there are 6.
- **Stopping early costs coverage.** Three steps after each new resonance published 57%, and eight 69%.
  Votes scatter where fits stop at different places.
- **The floor stole a mode.** With a loose prior, the common motion's resonance moved up to 0.175 Hz and took
  the lowest mode, in half of the pairs.
- **Independent drives were a wrong guess, and the simulator hid it.** Its loads drive modes independently.
  When half of the drive was shared, the model explained the cross terms with four to six further resonances,
  and read 7, 5 and 3% as about 3.5, 3 and 2.5. The outside simulator's western grid showed the same. A
  correlation between every two drives mended it (6.8, 5.0, 3.1) and cost nothing on the others. Estimating
  their spread from the data, by MacKay's rule, added nothing.
- **The prior on like damping is a trade.** At a spread of 0.12 with a lighter tail, damped grids gained 5
  points, and intervals held only 75% of the time on grids whose dampings are drawn independently. At 0.2
  they hold 96%. It never pulls up a reading that is under 5%.

## What lost

- **Pooling covariances through consensus.** Areas can share only their own covariances without sharing
  traces. A sum of them averages noise that is the same noise everywhere, and knows nothing of who swings
  against whom. With no liars, and the truth to pick its poles, its error was 5.3 points at best.
- **Angles** hold what frequencies hold, with other noise. With no sensor noise at all, nothing more was published.

## Not built: line flows

A line's flow gives the far end's frequency at no cost in trust. We expected little, as most lines stay inside a
coherent region. But an area with a perfect measurement of its best line, at a budget of f, published 70% of the
damped modes against the ring's 60%, though with half as much error again and more phantoms. The budget can be f only
if no area uses a partner, so a grid where some areas lack currents could not have it. The better use is as a
third signal in a pair, which needs a 3 x 3 model.

## A partner's trace is hostile input

Three thousand fits with scaled, copied, clipped, infinite and tone-filled traces raised nothing, but the
slowest took 0.47 s. So a fit starts only in the first second after a window closes.

## Beside other methods

`./run bench ambient rivals --areas 40 --grids 12 --seed 2000`, with 40 and 52 modes seen. The last two rows meet no
liars, and the truth picks their poles, so they are ceilings.

| Method | Damped: published | Error | Misleading | Meshed: published | Error | Misleading |
|---|---|---|---|---|---|---|
| **A ring of pairs** | 60% | 1.37 | 0 | 92% | 0.80 | 0 |
| The same with no sensor noise, which bounds what angles could add | 51% | 1.36 | 0 | 91% | 0.76 | 0 |
| Disjoint pairs | 50% | 1.51 | 0 | 88% | 0.78 | 0 |
| Each area alone | 50% | 2.19 | 1 | 73% | 1.41 | 0 |
| Each area and a perfect flow on its best line | 70% | 2.10 | 0 | 94% | 0.87 | 0 |
| The areas' own covariances, pooled | 70% | 8.37 | 23 | 77% | 2.23 | 10 |
| A central subspace fit on all traces | 100% | 2.06 | 3 | 100% | 0.69 | 0 |
