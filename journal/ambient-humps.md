# Humps that passed for ambient modes

## The problem

The outside field cases hold one ambient recording, and 3 of its 37 readings were wrong. We took that for bad luck, until we made more
with the same generator: 21 minutes of load noise on the Nordic 44, NPCC and WECC grids. On the Nordic grid, most records published a mode
near 0.16 Hz, at 11 to 28%. It has no such mode. Our own simulator had shown no fault of this kind in hundreds of grids.

The wrong readings were of two kinds.

- **A hump in the common motion.** Below 0.3 Hz, all areas follow the governors together. That is one signal, so a chance hump in its
  spectrum is in every area's, and gets every vote. The witness rule guards against liars, and not against noise that all share.
- **A blend of crowded modes.** Three modes of 11 to 12% between 0.93 and 1.07 Hz read as one, between them.

## What parts them from true modes

For each published mode we took the median of four figures over its votes. The table has the range for 14 wrong modes, and the 5th to 95th
percentile for 63 right ones on the same recordings.

| Figure | Wrong | Right |
|---|---|---|
| How like the common motion its shape is, from 0 to 1 | 0.18 to 1.00 | 0.26 to 0.82 |
| The share of its error that the prior sets | 0.37 to 0.94 | 0.16 to 0.72 |
| The error of its frequency, Hz | 0.007 to 0.028 | 0.004 to 0.013 |
| **Its share of the power at its peak, in the pair's best blend** | 0.57 to 0.81, but for two | 0.89 or more |

A peak that does not stand clear of the rest has a width that depends on how the rest was modelled. The fit's own error assumes that the model is right.

## Options

Each recording is solved over six spans of 400 to 1,200 s. A mode is wrong as the field scorer counts it. These are eight or nine recordings that we tuned on.

| Change | Right | Wrong |
|---|---|---|
| None | 115 | 19 |
| Divide the error by the square of that share | 118 | 7 |
| And let the common motion's own frequency move | 116 | 8 |
| **The square, and a frequency error of at most 0.02 Hz** | 113 | 5 |

The limit of 0.02 Hz is the one that the windows have, so the cure needs no new constant. On fewer recordings, dividing by the share itself left 10 wrong of 17,
where the square left 5.

On seven new recordings, the wrong modes fell from 8 to 1, and the right ones from 92 to 83. On the simulator's healthy grids, the published share fell
from 81 to 80%, and the share with a mode or a range under 12 points wide from 93 to 88%. The alarm after a fall in damping came no later.

## Wrong guesses

- We first blamed the floor, whose common motion is held at 0.04 Hz while these grids have it near 0.07. Freeing it took 14 wrong readings only to 10.
- A test made of independent modes and a governor's hump did not show the fault. A chain of ten machines with a load at each did, on 2 seeds of 12.
- `USUAL_FALL` changes nothing on the simulator, and we meant to delete it. Without it, these recordings gave 13 wrong modes, and over twice as many entries for modes that do not exist.

## Still wrong

The WECC grid's broad pair at 0.29 and 0.34 Hz, with 34 and 39%, is sometimes read as one mode near 0.24 Hz, with 23 to 34%. The other wrong
readings are true modes whose damping is about two standard errors off.
