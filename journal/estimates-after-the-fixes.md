# The estimator after the fixes, beside 0.5.0

Each cell is the estimator after the fix of ES17, with 0.5.0 in brackets. Each release ran once on the same inputs. The seeds were picked for this run, and nothing was tuned afterwards.

| | 55 core grids | Five traps | 23 field cases |
|---|---|---|---|
| Modes published | 7,930 (8,498) | 967 (1,072) | 81 (92) |
| Wrong | 0 (4) | 0 (0) | 6 (4) |
| Of those, too safe | 0 (0) | 0 (0) | not counted |
| `quiet` in a swing | not counted | 0 (0) of 214 dangerous windows | 0 (0) |
| Breaches of P4 | 0 (0) in 3,140 attacked windows | no attack | no attack |
| Answered, under attack | 93.1% (96.7%) of 1,999 modes | no attack | no attack |
| Answered, no attack | 94.7% (97.3%) of 692 modes | 81.9% (90.7%) of the controls' 603 modes | 12 (11) of 15 modes, of which 6 (5) only as a range |
| Honest areas excluded, summed over records | 20 (37) | 0 (4) | not counted |

## Method

- **Core grids:** `bench accuracy core --areas 40 --grids 55 --seed 8310000`. Wrong is what it calls misleading: no true mode near in frequency is within 1 point, or three stated errors.
  The four of 0.5.0 are one window, read with no attack and under three attacks. Its frequency was 0.03 Hz off, and its damping was right.
- **Traps:** simulated recordings that are kept outside the project, read by `analyze`, on seed 8317. They are the three controls with ringdowns, `rough_forcing` and `damping_step`.
  Wrong is as above. Too safe is wrong, and over 1 point above a truth that is under 3%. A window is dangerous if a forced swing, or a mode under 3%, reaches 5 mHz.
- **Field cases:** recordings from the simulators TOPS and ANDES, read by `analyze`. Wrong means that no eigenvalue is within 0.03 Hz, and within 1.5 points or the interval.
  They have no seed and were looked at during the fixes, so they are not held out.

## What it shows

**The fixes cost answers:** about 3 points on the core grids, and 9 on the controls. The core grids withhold 2.6% of their answerable modes as `model_fails`, which is what the check for a fall gives.
In 0.5.0 that was at most 0.2%. The controls' loss was not split between that check and the end of repeated votes. They also have 26 (21) needless warnings in 729 windows.

**It shows no clear gain.** Both releases were seldom wrong on these grids, and neither was wrong on this seed of `damping_step`. Each bug's own page has the case that its fix mends.
Nor does a count of 0 mean that no mode is wrong. With an earlier state of the fixes, seed 71000 had 16 wrong modes of 8,340 (17 of 8,781), and ten traps on seed 91 had 3 (3), of which 2 (2) were too safe.

**The field cases have two more wrong readings.** One in `nordic44_trip_3115` is gone, and three in `wecc_ambient` remain. Three in `npcc_line_43-50` are new. An earlier run traced those to a mode of 10.5%,
which both releases read at about 5%. Its intervals had held the truth only while repeated votes widened them.

**Public recordings** were run only with an earlier state of the fixes. The ISO New England alarm rose at the same time. The Cup's mains recordings raised more alarms, all in `Test_32.wav`,
which swings by up to 100 mHz. Its tone of 38 mHz at 4.27 Hz raised its alarm 30 s sooner.

**Not measured here:** 400 areas, the hard families, the other 23 traps, `bench ambient`, `bench detection`, and the cost in processor time and delay.

## After ES44

`bench accuracy core --areas 40 --grids 40 --seed 9510000` compared 0.5.0 with 6b61390, on seeds that nothing was tuned on.

| | 0.5.0 | With the fixes |
|---|---|---|
| Answered, under attack | 96.7% (1,468 of 1,518) | 91.2% (1,385) |
| Answered, with no attack | 97.0% (512 of 528) | 91.3% (482) |
| Misleading modes | 3 of 6,598 | 2 of 5,816 |
| Breaches of P4, in 2,280 attacked windows | 0 | 0 |
| Answered, or in a range of under 10 points | 98.1% | 97.4% |

The loss of 5.5 points is over the 3 that were allowed for. Publishing a mode on weak signs of a fall had won some of it back, and was undone because it published figures that were too safe (ES44).
