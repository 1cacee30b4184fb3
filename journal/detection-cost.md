# What detection costs

## The problem

Detection runs in every window, on every signal. Once it watched voltages and fast swings too, it and its levels took 6.1 ms of an area's 22 in a ringdown,
and 3.5 of 8.4 on a quiet grid. For 1,000 real PMUs they took 0.37 s a window, of the 0.5 s that such an area may use for everything.

`bench cost` measures this. It replays frames through real areas in processes that are woken in turn, so each finds its caches cold.
All figures are CPU time for an area and window, on an AMD EPYC that other work shared. The same code varied by a fifth from run to run, so compare only within a table.

## The floor

A simulated area has about 25 signals, each seen at two speeds. A quiet window needs about 2 MFLOP and touches about 0.4 MB, which is under 0.1 ms (estimated).
The rest was the setting up of some 760 numpy arrays. Real PMUs have six signals each, and 1,000 of them hold 50 MB, so there the floor is memory: about 10 ms (estimated).

## What was chosen

The sums are kernels in `native/swings.c`. Every threshold and rule is still in Python, and none has changed. Each row of this table is one change, timed by the functions that it replaced.

| Change, in µs | `hostile` | `quiet` | 300 PMUs that ring |
|---|---|---|---|
| The floor's ranks are found by counting, and only where they can decide something | 690 to 170 | 810 to 180 | 25,000 to 1,700 |
| One kernel tapers and transforms 16 signals at once, for the floor and the fast band | 260 to 100 | 300 to 110 | 6,600 to 2,500 |
| The same kernel and two more find and weigh the peaks | 850 to 400 | 0 | not timed |
| A running median is taken only around a sample that could be a burst | 490 to 40 | 0 | 0 |
| The same for switching, and no loop over rows | 280 to 30 | 100 to 20 | 42,500 to 600 |
| A swing's phasors, amplitudes and share of a filter | 330 to 60 | 0 | not timed |
| The slow view moves in place, and rows with the same gaps are counted once | 310 to 140 | 330 to 160 | 7,300 to 1,800 |
| The bank skips its filters' zeros, and reads four rows at once | 130 to 65 | 130 to 60 | 3,800 to 1,600 |

The last figures of the fifth and eighth rows are scaled from 1,000 PMUs. The largest gain on a quiet grid was work that need not be done: the test for a quieter floor
ranked 26 filters of every channel, but reads only 11, and only in a channel whose floor has lifted its level.

Together, old and new side by side, with the rest of the area the same:

| Detection and levels, ms | Before | After |
|---|---|---|
| `hostile`, three seeds | 7.4, 7.4, 8.1 | 3.0, 3.2, 2.9 |
| `quiet`, three seeds | 3.4, 3.5, 3.3 | 1.8, 1.7, 1.7 |
| 30 real PMUs: ringing, quiet | 9.6, 7.2 | 3.6, 3.3 |
| 300 | 107, 54 | 23, 20 |
| 1,000 | 367, 198 | 66, 49 |
| `fleet`, with 125 to an area | 47 | 12 |

## The answers

Of 9,600 windows in six scenarios, none changed its state, its swings' number or kinds, or its modes. In one, a slow swing's size over ambient moved by 1%, and in seven a flow moved by over 0.1%.
Nothing moved by 0.1% in 5,846 further windows, with real PMUs among them. `bench detection --seed 41000` (2 trials, 12 band trials, 4 hours, 100 mixes), `bench sampling`, `bench pace`
and `bench mains` (22 hours) print the same tables before and after. `bench detection --seed 31000` still gives the manual's figures. The kernels' and detection's tests also pass under the address and undefined-behaviour sanitizers.

## What lost

The aims were 2.5 ms in a ringdown and 0.9 ms when quiet, and both are missed. These ran in turn with the three seeds above.

| Design | `hostile` | `quiet` | Why not |
|---|---|---|---|
| Chosen | 3.0, 3.2, 2.9 | 1.8, 1.7, 1.7 | |
| Test the floor, and work out `watched`, only every 10 s or less often | 2.7, 2.7, 2.9 | 1.3, 1.1, 1.3 | After noisy sensors are mended, a swing is named steadily in 24 s at the median of 30 trials, and in 38 s at worst. It is 10 and 11 s now. `watched` could also be 8 s stale. |
| scipy's transform in place of our own, which saves 80 lines of C | 3.4, 2.6, 3.6 | 1.9, 2.0, 1.7 | Against the same runs' decoding, it costs 0.4 ms and 0.2 ms more. |

The second design's quiet runs met a calmer machine. Against their decoding, it gains about 0.25 ms.

Fewer rules would save both time and lines, so seven were switched off, one at a time. Five then failed a test: the fine leads, the search apart, a neighbour's share, bursts and recent noise.
The other two now have tests. Without holding back blends, 40 ringdowns had 34 swings away from any mode, for 1. Without leaps, a sensor in steps of 20 or 50 mHz gave 40 windows with a false swing, for 5.

## Wrong guesses

- The first kernel for the bank read one row at a time, and was little faster than the matrix product that multiplied all the zeros.
- The benchmark first showed other modes in large areas. Its streams had random ports, and an area orders its streams by address. So a large area's own fit depends a little on that order: 7.7% against 8.0% in one early window.

## Open ends

- The profile is now flat. The kernels take 0.3 ms of a quiet window, and no line of Python takes 0.1 ms. To go much lower, the rules themselves would have to move into C, or there would have to be fewer of them.
- `proven_rates`, `value_rates`, `is_alive` and `live_s` read samples that mending has just read, for 0.25 ms a window. `Mended` could carry their results.
- In a large area, each window resamples and differences 28 s of every signal, though only 2 s are new. Keeping the rest would need a rule for late frames and revisions.
- No rule could be deleted, so detection has about as many lines of Python as it had.

## A second pass, after the odds

The odds made detection the largest stage between a window's close and its report. A sampled profile was flat: no line had 5% of the time. With cold caches, each call into numpy costs about 5 µs whatever its size, and a wrapper such as `np.select`, `np.split` or `np.sinc` costs 25 to 45 µs. So only fewer calls could help.

The inputs of `Monitor.observe` were kept from `bench cost`, and played again with the caches emptied before each call. Mending and the fit are left out. Each row is the sampled time of the functions that it changed, in a ringing area.

| Change, in µs a window | Before | After |
|---|---|---|
| A swing's history is five kernels. Its filters were a matrix of 0.5 MB, mostly zeros, and are now 70 kB. | 430 | 84 |
| A network's layer is one kernel on weights of two bytes, which skips the zeros among its inputs. All the models use it, with the same bits. | 209 | 95 |
| The odds are worked out in plain Python, as an area has only a few swings. | 121 | 42 |
| The envelope's trend is one kernel, which tests a stretch only if it would be the surest so far. | 203 | 29 |
| The search for bursts takes all its moving variances in one kernel, and a median only where it can matter. | 171 | 92 |
| The bank's ratios are one kernel. | 192 | 180 |

The kernel of ratios gained far less than we guessed, because most of that stage is the bank's own sums and the first touch of its arrays. For large areas, signals in single precision are no longer copied, and a late row is moved in place and put back, where all the signals were copied.

Old and new then ran side by side on one core of a busy machine, three times. Run in turn, the same code varied by a half. These are the ms of `observe`, of which about 0.4 in a small area is the monitor's own.

| | Before | After | Gain |
|---|---|---|---|
| A ringing area | 4.74, 4.82, 3.89 | 3.20, 3.53, 2.90 | 28% |
| A quiet area | 1.62, 1.72, 1.79 | 1.42, 1.51, 1.53 | 13% |
| 150 PMUs that ring | 16.3, 12.0, 14.5 | 15.0, 10.1, 12.8 | 12% |

Learning the levels, after the report, still takes 0.4 ms in a small area and 3 ms in the large one.

**What stands in the way.** The goal was a half, and the floor is about 0.3 ms. About a quarter of what is left is in kernels, and they are cold too: the spectra of one search take 46 µs when warm, and about twice that here. The rest is spread over some 40 functions, of about 0.1 ms or less each. They hold the rules, such as which row to search and which peak counts, so moving them would put the rules into C.
A large area is bound by memory. Each window refills, shifts and filters 34 MB of signals for 1,000 PMUs. Only a tenth of that is new, but mending and the removal of switching can change any sample of the window, so the old nine tenths cannot be kept without changing the reports.

The reports were the same to 0.1% in all 755 replayed windows, and in 38 windows of 1,000 PMUs. Of 3,777 histories from the training's cases, two differed by over 0.01 in some input.

**The judge.** While a `low_damping` alarm stood, the judge gathered half an hour of readings twice for each record. It now keeps them until a record changes a finding. On 1,600 records with a ringdown every 80 s, that took it from 3.5 s to 1.5 s.
