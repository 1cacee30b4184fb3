# Fitting before the window closes

*This design lost. [A later one](drafts.md), which confirms its draft or drops it, is in use.*

## The problem

With the fit in Python and a detector beside it, the p99 delay at 400 areas was 0.45, 0.53 and 1.25 s in three runs (the
last on a disturbed host), where 0.2.0 had about 0.2. Nine tenths of the reports took 0.25 to 0.31 s. CPU timers in 60 live areas
showed 22 ms a window, 15 of them at the close: the fit 8.3, detection 2.6, cutting out samples and terminals 1.9.

## What was tried

A draft is fitted to all but the last 0.8 s, when the area next ships its frames, and finished at the close. The draft is
kept only if its samples are, byte for byte, the start of the final ones. So the modes depend on the samples alone, and
`fit_window` runs both stages for `audit` and `analyze`. A quiet window needs no draft.

| | One stage | Draft with its check, one to three steps at the close | Draft of the search, passes and check at the close |
|---|---|---|---|
| An area's ms at the close, on a busy machine | 15.2 | 7.4 | 11.1 |
| p99 at 400 areas, s | 0.45, 0.53, 1.25 | 0.27, 0.28, 0.29 | 0.35, 0.37, 0.40 |
| Cores, seed 1000 | 5.8 to 5.9 | 6.0 to 6.4 | 6.3 |
| Our own grids, answered of 803 | 748 | 747 | |
| Five traps, seed 21: wrong, unanswered, honest areas excluded | 10, 14, 37 | 10, 29, 72 | 12, 14, 42 |
| Field ringdowns found, of 15 | 14 | 11 | 13 |
| Controls answered of 1,041, seeds 21 to 24 | 876 | | 866 |
| Eight traps, seed 24: wrong | 3 | | 18, of which 16 in `tone_on_mode` |
| `tone_on_mode`, seeds 25 and 26: wrong | 3 | | 3 |

The last column's delays are of three grids, and the others' of one. It was chosen on seed 21 and the field cases.

**One stage stays.** Even the last design answered about 1% fewer modes, and its wrong modes on seed 24, though two more seeds did not repeat them, are not explained.
A tenth of a second is not worth that. Its code is in commit 38078a7.

## Wrong guesses

- Our own simulator showed no loss from keeping the draft's verdicts. The traps and the field cases did.
- Drafting whenever the swing was over 1.5 mHz. Load noise is, in two thirds of the `quiet` scenario's windows.
- Relearning the noise before each step gained nothing, and nor did leaving out 0.5 s in place of 0.8.
- The draft was to make room for 1,000 areas on one machine. They then need 16 cores on average, in two bursts, and p99 was 1.0 to 1.2 s.

## Not built

Starting from the last window's fit would save CPU, which a draft does not. But a record would then depend on a chain
of windows, and on when the area last restarted. Running the detector early would take 3 ms from the close, and make the first word later.

Three savings changed no answer: conditioning once, learning the ambient level between windows, and seeking a spike's
median only where there may be one. Together they are about 1.5 ms. The rest of the profile is flat.
