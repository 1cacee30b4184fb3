# What an area knows before the fault

Three designs gave the fit more to start from. All were built and measured, and none was kept.

## The problem

Most misses are of heavily damped modes that overlap, and of faint ones beside a tone. A fit that was told every true frequency recovered over half of them. So an area's own knowledge looked like the one gain that was left.

The *loss* below is the mean distance of 9 areas' median from the truth, in points, and 2 at most. About 0.02 is noise, since any small change sends some fits to another minimum.

## Its own ambient modes

Each area ran the ambient fit on a quarter of an hour of its own trace. Its partner's trace cannot be used, or a liar could move an honest vote. Each mode that it found then drew the nearest pole's frequency, by a prior that data can overrule.

| Prior | Loss on `damped` | On crowded grids |
|---|---|---|
| None | 0.86 | 0.28 |
| Every true frequency | 0.76 | 0.27 |
| The same, also as first guesses | 0.78 | 0.24 |
| Its own ambient modes | 0.84 | 0.27 |
| The same, with their errors doubled | 0.82 | 0.28 |
| The same, also as first guesses | 0.85 | 0.27 |

The fifth row then ran on 99 new grids, half of them `damped`. **It answered 1,077 of 1,270 modes, and the plain fit 1,082.** The code is `bench/local/ambient_prior.py`:

```sh
./run bench replay CACHE core --areas 40 --keep 20 --grids 99 --seed 7300000 --family damped crowded damped close --ambient-prior
```

**The wrong guess** was that minutes of ambient data know the modes that a ringdown cannot part. They overlap in the ambient spectrum just as much. One area has a mode within 0.02 Hz of only 28% of the true ones on `damped` grids, and 58% on crowded ones.

That also rules out the cure that was hoped for [ES3](bugs/es3-tone-published-as-natural-mode.md), [PC13](bugs/pc13-modes-blend.md) and [ES7](bugs/es7-withheld-ranges-miss-the-truth.md): to distrust a peak at no known mode.
A third of the areas know 93% of the modes on `close` grids, 81% on `crowded`, 64% on `scattered` and 52% on `damped`. Such a rule would distrust all the others, to prevent about 1 wrong reading in 200.

## Its own earlier window

Once the onset has left the window, the area's last fit that held it was the prior. On 248 late modes the loss was 0.21 with it and without, and also with every true frequency. Late windows are limited by load noise, and not by resolution.

## A known tone

The tone became two fixed terms of the fit's background.

| | Loss beside a tone, 195 modes | With `damped` grids and square waves, 223 |
|---|---|---|
| As shipped, in two runs | 0.28; 0.27 | 0.37; 0.36 |
| Told the tone's frequency | 0.23 | 0.31 |
| Told the onset instead | 0.23 | 0.34 |
| A prior that holds a level pole at zero | 0.27 | 0.40 |
| No load noise on a level pole | 0.28 | 0.35 |
| The tone found before the onset, and used only to time that | 0.27 | 0.36 |
| **Also held fixed while modes are sought, and then set free** | 0.23 | 0.32 |

Under a tone, 2 to 7% of the areas miss the onset, and another 5% time it a second or more too late.

The last row needs no memory, so `audit` could repeat it. On 120 new grids of 100 areas with a tone (seed 7200000), **it answered 1,257 of 1,355 modes, and the plain fit 1,251.** That is within chance, and it costs 70 lines and a fifth more CPU under a tone.
It is the commit "Fit a tone from before the onset as a known term".

For a mode with the tone right on it, a told tone took the medians within a point from 13% to 73% of 30. That is too few to publish, so such a mode is still withheld.

## Open ends

- The known tone lowers the error by a seventh. If the fit gets much cheaper, run it on several hundred grids.
- On `damped`, the true onset with a tight prior on it gave a loss of 0.72, for 0.73 to 0.80 with other settings. A third channel gave 0.73. Nothing that one area can know comes near the goal there.
