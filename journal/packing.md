# Packing frames near their entropy

## The problem

0.6.0 stored 3,560 bytes a second for a real PMU, which is 1.6 TB a copy for 5,000 of them. It took differences of each byte position, under zstd.
That loses carries between bytes, doubles the noise's variance, and mixes all channels in one Huffman table. The goal was 15% above the entropy, at no more processor time.

## The entropy

`bench archive codecs` makes frames with known noise, so their entropy is exact. Bytes a second for a PMU of 12 phasors, in whole batches of 2 s:

| Format | Raw | Entropy | 0.6.0 | Now |
|---|---|---|---|---|
| Float, polar | 6,850 | 2,661 | 3,700 | 2,884 (+8%) |
| Float, rectangular | 6,850 | 2,861 | 4,010 | 3,118 (+9%) |
| Integer, polar | 3,490 | 495 | 1,215 | 688 (+39%) |
| Integer, rectangular | 3,490 | 559 | 1,750 | 790 (+41%) |

For other data it is only an estimate: what an eighth-order linear prediction over the whole file leaves of each column, on that column's own grid of values.
It sees nothing that columns share, and allows nothing for starting afresh every 2 s. The two recordings were tables, which we turned into floats. Bytes a frame, without the configuration:

| | Raw | Estimate | 0.6.0 | zstd 9 | Blosc2 | pcodec | pcodec, by column | **Now** |
|---|---|---|---|---|---|---|---|---|
| 30 made-up real PMUs | 3,480 | 1,318 | 1,777 | 1,736 | 1,714 | 1,596 | 1,651 | 1,444 (+10%) |
| 100 PMUs of `fleet`; six other streams gave +1 to +5% | 11,056 | 4,053 | 5,276 | 5,153 | 5,079 | 4,848 | 5,062 | 4,270 (+5%) |
| A small simulated area | 1,238 | 417 | 457 | 429 | 439 | 547 | 481 | 458 (+10%) |
| Wireshark's capture of one PMU | 54 | 14.8 | 20.5 | 19.5 | 21.8 | 21.5 | 20.1 | 16.2 (+9%) |
| Its capture of four, of which three are dead | 456 | 7.4 | 13.0 | 12.1 | 15.0 | 18.2 | 38.5 | 13.2 (+78%) |
| ISO New England's event of 2017-07-20 | 700 | 201 | 260 | 248 | 259 | 268 | 309 | 226 (+12%) |
| One terminal, from ALSETLab's mode estimator | 24 | 10.8 | 15.5 | 15.1 | 16.7 | 15.2 | 14.5 | 12.3 (+14%) |
| MB/s on the first row, on a busy machine | | | 361 | 67 | 629 | 112 | 11 | 323 |

Blosc2 had shuffle, byte differences and zstd 1. Its time and pcodec's leave out the gathering of columns. The libraries lose because a column has only 60 to 120 values, and each has its own scale.

## The design

Each column follows a straight line with a fading memory, chosen from eight, and its misses get a Rice code. `archive/packing.py` gives the format, and `tests/archive/test_columns.py` reads it in plain Python.
Packing 4,000 PMUs takes a tenth of a core, as before. Unpacking runs at 450 to 700 MB/s.
On a running cluster, `bench fleet --areas 10` stored 2,716 bytes a second for each PMU and copy, and acknowledged every sample, with 4,656 PMUs to a core of the areas.

- **A wrong guess: that real floats are noise to their last bit.** Concentrators turn integers into floats, and send channels twice. The first kernel packed the ISO New England event to 302 bytes, worse than 0.6.0.
  A mode that names earlier values, and columns in whole bytes so that zstd finds the twins, brought it to 221. Tuning the Rice parameter for integers then gave back 5.
- Only integers decide what the bits mean, so no processor's rounding can change a stored frame. Floats only choose the line.
- A reader checks the unpacked size before it makes room. 26,000 damaged inputs and 3,000 round trips passed under the address and undefined-behaviour sanitizers.
- The outer format is unchanged, so stores of 0.6.0 take the batches. Its readers cannot unpack them, so an area packs in the old way until it has a bundle that 0.6.0 refuses. `drill upgrade` passed.

## Two more designs for integers

`bench archive integers --seed 78` gives bytes a second for a PMU. It checks that the arithmetic code gives back every frame.

| | Polar, entropy 495 | Rectangular, entropy 560 |
|---|---|---|
| **The design above, in batches of 2 s** | 681 (+38%) | 785 (+40%) |
| The same, carried on for 6 s | 628 (+27%) | 730 (+30%) |
| The same, carried on for 36 s | 624 (+26%) | 716 (+28%) |
| A polynomial for each column, and an arithmetic code of the noise, in batches of 2 s | 594 (+20%) | 687 (+23%) |

- Long batches show what batches that depend on earlier ones could gain. It is a third of the gap, and a lost batch would then take later ones with it.
- The arithmetic code spends 494 and 564 bytes on the noise, which is its entropy. The rest is each column's polynomial and scale, the checksums and the configuration, which the entropy does not count.
  Packing the polynomials better gained only 1 to 3 points.
- It packs 4 MB/s in numpy, so 1,000 such PMUs would take a whole core. Its reader depends on floating point, so another processor could read other frames. In C and in integers, it would save 3% of what a PMU of floats takes. It stays in `bench/`.

## Open ends

- **Integers miss the goal.** Their noise is 2.4 bits a value, and we spend 0.9 more. A column's first value and form take 0.33 of that, and the rest is finding the line again and Rice's whole bits.
  A longer escape and five settings of the Rice parameter all gave +39 to +41%. Neither design above reaches 15% by itself, and they were not tried together.
- Checksums, and channels that follow from others, are stored as noise.
- Each batch repeats its configuration, which matters for streams of one PMU.
