# What the ambient series costs

**Problem.** The hour's model and the tracker cost an area 1.8 times as much as release 0.6.0 did, and the goal was half. On a quiet grid, all of it ran just as the window closed.

The figures are an area's CPU in microseconds a second, for 6 areas of about 30 sensors over 24 quiet minutes, with the caches flushed before each step. They leave out the links and the rounds.

| | Pieces | Tracking | Models | Is it measuring | Report | All |
|---|---|---|---|---|---|---|
| Release 0.6.0, in two runs | 58, 59 | 209, 219 | 218, 241 | 101, 104 | 45, 48 | 631, 671 |
| Before, beside the first | 189 | 478 | 351 | 109 | 18 | 1,145 |
| **Now,** beside the second | 41 | 140 | 120 | 0 | 26 | 329 |

The machine was busy. The longest step took 118 ms, against 64 ms in release 0.6.0.

## Each change by itself

| Change | Gain |
|---|---|
| The tracker's chain in a kernel, over only the links that have a chance | 1.3 to 0.2 ms a call |
| The predictor's filters in a kernel, with no copy of the lags | 0.18 to 0.07 ms a call |
| The model's slopes in a kernel | 0.25 to 0.10 ms, 80 times a model |
| The lagged covariance from its first rows and the ends of the calm runs | 2.4 to 0.7 ms, 3 times a model |
| A model every 8 minutes, and after 4 only if its errors are not white or a tone is listed | Half the models on a quiet grid, and a fifth fewer on `bench days` |
| A vote for each piece of 18 s, and no longer for parts of 6 s | A third of the cleaning, the tracking and the messages. A warning is 6 s later on average |
| The window's own result says whether the area is measuring | 100 µs a second |

The first four give the same votes to five digits. The work now waits for the area's turn, 0.5 to 0.8 s after the close. If a wrong clock puts that turn too late for a fit, the next close has it.

## What failed

- **Sending parts only while a fall is suspected.** The suspicion comes from the partner's trace too. So a liar would reach a third vote, its reader's reader, and the proof of P4 allows for two. We saw this before building it.
- **Tracking parts only while a fall is suspected,** and always sending them, came to 0.57 of release 0.6.0, without its threefold messages.
- **Starting each model from the last one** was not tried, since an audit could then not repeat a vote from two traces.

## Open ends

1. **The leader's solve missed the goal.** Every 8 s it takes 24 ms at 400 areas and 41 ms at 1,000, against 10 and 17 ms in release 0.6.0, which had no true shapes. It was 29 and 51 ms before shapes were made only for listed modes, and by powers in place of an eigenvector.
   That is 2% of the areas' ambient work. With it, 400 areas take 135 ms a second, against 270. Keeping each shape until its phases change is the next step.
2. The effect on a live cluster's delay has not been measured. A standby that rests, or has just taken over, still makes its piece or its fit at once.
