# A fall shows sooner: tails, and three times the training

Current figures are in [the manual](../docs/accuracy.md#a-calm-grid). Figures here are from tuning seeds, from 100 on, unless they say otherwise.

## The problem

With [the first learned votes](ambient-learned.md), a mode that had fallen to 2% still read as wholly over 5% for a mean of 50 s. In one slide of 20 it did so for 48 s or more. Release 0.8.0 took 22 s after a fall, with ranges too wide to use.

A piece of trace lasts 18 s, and took 10 s more to reach a record, which then stands for 8 s. So the samples behind a shown range were 22 s old on average, before any test had begun.

## Designs for the delay

| Design | Mean age of the samples | Fits in 72 s | Outcome |
|---|---|---|---|
| Pieces of 18 s | 22 s | 4 | Where we were |
| Pieces of 6 s | 16 s | 9 | Worked out, and not built. It changes the trace file, the link and the dates, and gains only 6 s |
| A new fit for each record, with a tail | 10 s | 9 | Measured below. Each fit would run while the leader waits for the votes |
| **The last fit, held against a tail** | 10 s | 4 | Chosen |

A tail is made one window before the record is due, and goes to the readers in a slot that release 0.8.0 ignores. For each frequency, `latest.py` adds 42 inputs: the sums from which the likelihood of a fall at any moment of the last three minutes follows. The same network reads them with the fit's 442.

On 64 falls, we took the median odds of three honest votes, with a threshold that 7% of healthy readings pass. The tail was 12 s long.

| Falls that are missed, after so many seconds of samples | 15 | 27 | 45 |
|---|---|---|---|
| The last fit alone | 84% | 41% | 23% |
| **With its tail** | 45% | 27% | 14% |
| A new fit | 36% | 25% | 14% |

So on those grids a tail gives four fifths of what a new fit would. **It gives far less where three modes share two traces.** There, 18 s after a fall, the median odds were -5.0 with the tail and -2.7 with a new fit.
The tail's sums go through a rough pole's own reader, which then lets in the neighbours. The fit's band powers of the latest errors do not. They should join the tail's inputs at the next fitting.

## The bound, and what stops us

`bench days bound` now uses each grid's own mode. Take a test that is told both courses and the mode's own swing, and that calls the healthy mode safe 95% of the time. It still calls the fallen one safe for a mean of 20 s, and the samples' age adds 10 s.
So 30 s costs even that test a twentieth of the healthy time. Another twentieth goes to the intervals that miss, as 95% intervals must. That leaves 90% only if every mode is listed.

| `DOUBT_ODDS` | Covered | Narrow | Falsely safe after a fall | In 19 slides of 20 |
|---|---|---|---|---|
| -3 | 85.5% | 59.4% | 37 s | 24 s |
| -3.5 | 84.2% | 59.0% | 34 s | 24 s |
| **-4** | 81.9% | 58.2% | 29 s | 8 s |

Those are 48 ordinary days, 80 falls and 80 slides, with the first of the votes' networks below. Safety comes before coverage, so we took -4. At -3.5, the uncovered time was made up like this.

| Why a mode is not covered | Share of the time |
|---|---|
| It is not listed. Nearly all of these are over 13%, and half are on crowded grids | 5.9% |
| Its interval misses | 5.1% |
| Its interval spans 5% | 4.8% |

Of 55 unlisted modes, 24 had fewer than six votes of 20, which liars alone could cast, and 14 had merged with a neighbour. Listing at odds of -1 in place of 0 gained 0.2 points, and doubled the false listings. Listing vague ranges too gained 0.1.

## The votes' network

It now has three members of four layers of 144, where they had 96. Errors are of a damping's logarithm, on 1,200 held-out hours. The last column is the share of fresh falls under 3% that a vote misses, at a threshold which 5% of healthy votes pass.

| Hours | Setting | `bench` | `network` | `modal` | Missed |
|---|---|---|---|---|---|
| 8,000 | One member, 2,500 steps of 1,024 rows | 0.196 | 0.284 | 0.206 | 23.0% |
| 45,800 | 16,000 steps of 2,048, no noise on the inputs, poor modes count twice | 0.173 | 0.258 | 0.181 | 19.5% |
| 45,800 | 13,000 steps, noise of 0.12, poor modes count twice | 0.176 | 0.260 | 0.184 | 18.9% |
| 45,800 | 13,000 steps, noise of 0.2 | 0.176 | 0.255 | 0.183 | 19.5% |
| **50,600** | 13,000 steps, noise of 0.12, with hours of modes that only look poor | 0.174 | 0.252 | 0.182 | 19.7% |

- **Counting poor modes twice was dropped.** It took their bias from 21% to 16%, but a mode of 5% then read 4.2% when loads were shared, and a cured one recovered more slowly.
- **Rare events have hours of their own:** regular large blows, spells of poor damping, wandering modes, and falls that move a frequency.
- **More data made one case worse.** With those hours, a faint tone that had come and gone at a mode of 5% left a lone area's vote at 2.8 ± 0.8%, where it had been 3.7 ± 1.1%. So a third kind of hour shows healthy modes that look poor. It mended a loud past tone and a faint new one, but took that vote only to 3.1 ± 0.9% ([JE19](bugs/je19-tone-that-comes-and-goes.md)).

## The interval's network

It was cross-validated on 170 files of fleets. Shares are of listed, steady modes of `bench days`.

| Setting | Hold | Covered | Narrow |
|---|---|---|---|
| The old weights, on the new votes (104 files) | 94.6% | 90.9% | 58.4% |
| 1,200 steps, noise of 0.2 | 94.7% | 90.0% | 60.3% |
| 2,000 steps, noise of 0.15, three times the decay | 95.0% | 90.9% | 59.9% |
| Two layers of 24, where there are 48 | 95.3% | 90.9% | 58.0% |
| Six times the decay, little noise | 95.5% | 92.2% | 56.3% |

They lie on one line, so this network is not what limits narrowness. The votes' error is. Two traces in each area gained 24 points in the prototype, and are still the best lead. They were left out because six traces cost about three times as much to fit, and need a new trace file.

With the spells in its training, this network first gave no poor mode a figure. One such reading in 300 was of a mode that had just recovered, so the standard error grew to 80% of the figure. Those rows now count for little in that one output.
That still left 4 of 8 steady modes of 2% with only a range, for an error of about 0.7 points. So an error under 1 point now always allows a figure. This was changed after the manual's figures were measured, and touches only readings under 2.9%.

## Three limits that were moved

- `TONE_ODDS` went from 2 to 0.5. Faint tones at a mode now score about 1.5, and 40 modes of 1% scored at most -0.6.
- `WARNING_ODDS` went from 2 to 2.5, since restless loads reached 2.3 in one test.
- An interval that does not warn now reaches 5.25%, and not 5%. It moves with the certified figure, and so could lie wholly under 5% with no warning.

## Checks of the shipped weights

- **What got worse.** Covered time fell from 88.2% to 86.5% on the manual's days, and from 86.5% to 83.6% on the unseen generator. The doubt costs about that much. An area's ambient work grew by about two thirds, as votes are cast for each record, and so did that of the slow tests. Three cases of single votes, and one of a wandering mode, became known issues (JE19, OD1, JE5 and XM4).
- **False warnings** came twice in 96 new hours, where the goal is one a week. They are [traced here](ambient-band-powers.md#the-two-false-warnings). The other 72 hours of the week were not run.
- **Warnings.** On the manual's seeds, `WARNING_ODDS` of 2 would have given medians of 72 s in falls and 88 s in slides, where 2.5 gives 80 and 104 s. So a slide's warning misses the goal of 80 s, as Page's ideal test does.
- **The rig's false alert,** four minutes after a spell at 2%. We played its short circuit in each 36 s, with two such spells, on 8 grids. The old weights warned of modes of 5.2 and 5.8% from 150 to 300 s after a spell had ended. They had seen no regular blows. The new ones warn of a healthy mode only within 80 s of a spell's end. Under such blows most ranges still span 5%. The rig was not run again, and this case has no test.
- **GU1's recording** raised only alarms of a sustained swing, at the load's frequency and two harmonics.
- **Wuhan's mains.** At the end of 101 of its 130 recordings, a mode is listed within 0.03 Hz of 0.16 Hz. The old weights listed it in 94. None warned.
- **P4** had no breach in `bench ambient --grids 2 --seed 61000`.
- **Live.** In a cluster of six areas, every vote had all three traces up to 5 to 8 s before its record. `audit` recomputed a record of 40 areas to 0.003 points.
- **An upgrade,** with earlier weights. A cluster of 0.8.0, with 10 areas and their standbys, was upgraded one machine at a time, and then a machine was killed. Its three modes were in every record that we read, one in each 20 s. Two audits agreed.

## Not done

The linearised WECC, NPCC and Nordic grids are not in the training. They cannot be rebuilt from seeds without two outside simulators.

`bench learn` was not run from an empty folder. The weights came from its own functions and seeds, called in steps.
