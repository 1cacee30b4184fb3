# Shapes in the ambient series

This ends US3 and SN1. Current figures are in [the manual](../docs/accuracy.md#a-calm-grid).

**Problem.** Each area read its phase from one half minute of its own trace. On the tuning grids of `bench days`, a quarter of the shapes had a major area on the wrong side.
A half minute holds about three independent swings of a mode. And the motion that the whole grid shares is often larger than the mode, so it pulled every area to one side.

## Options

| Option | Outcome |
|---|---|
| Chain the pairs' own fitted shapes round the ring | Not built. One area near a node, or one liar, would flip all that follow it. |
| Send each area's spectrum of the whole span, and part the modes in the coordinator | Not built. It needs 2.4 KB in each report. |
| Let the coordinator add up half minutes | Not built. It needs state that a new leader and `audit` lack. |
| **Send each vote's phase at 64 shared moments** | 0.3% of shapes wrong, with 95% of the major areas drawn as sure. It adds 80 bytes to a vote. |

The pair's model already parts a mode from its neighbours and from the common motion, so the area reads its phase through that model's filter. The moments are the ends of pieces, which all areas share.
They need no common frequency, and areas that fitted at different times still overlap. The coordinator takes the swing that most areas follow as its reference. Liars can spoil the reference, which makes honest areas unsure.
They cannot turn one honest area against another, as both are compared with the same reference.

## What went wrong

- **Coherence alone is nearly always high.** The filter leans on whichever of the two areas swings more, so an area at a node follows its partner perfectly. The doubt is in the sign of its own share, which only the model's error gives.
  The confidence is the product of both chances.
- **An area that followed nobody was still sure,** at 96%. Its pair had fitted two resonances at one frequency, each with an error near its whole damping. A side is now no surer than its resonance.
- **The console turned the picture again,** with an equal say for every area. It now draws the record's shape as it is.

## Open ends

- Outside grids have many local modes near the inter-area ones, and there several shapes in a hundred are still wrong. We did not find out how many of those are a shape of another mode.
- An area with no vote on a mode has no place in its shape.
- At 1,000 areas, shapes take 20 ms of an ambient solve, and 28 KB of its record.
