# ES1, PC2 and AD9: the old damping was published for up to 13 s after it had fallen

**Found by** the tester of the estimates (ES1), the check of clients' requests (PC2), and a reading of the docs (AD9). All are models.

**How it showed.** A ringing mode fell from 6% to 2%, and 5.4 to 5.9% was published for 13 s more.

**Cause.** A fit weighs the loud first seconds most, and so did the check for a drifting pole. That check is two-sided and has four degrees of freedom, so it needs strong evidence.
A steady history could overrule it, and repeated votes (AD10) delayed it further.

## The bound

A mode's state follows dz = (−σ + jω) z dt + dw, where the load noise has E|dw|² = q dt. Let a fit be told z without noise, q, the old σ, the fall Δσ and its moment. By Girsanov's theorem, the log likelihood ratio of the fall is

    (2 Δσ / q) Re ∫ z* (dz − (−σ + jω) z dt) − Δσ² E / q,   where E = ∫ |z|² dt since the fall.

So the best test is on the fall that it reads, Re ∫ z* (…) / E, whose standard error is √(q / 2E). The two dampings lie d = Δσ √(2E/q) such errors apart. A test that doubts 3 healthy windows in 100 must ask for 1.88 errors, and so tells a fall
about Φ(d − 1.88) of the time. The sensors' samples are z with more noise, so no method does better. On healthy grids, that reading's spread was 0.99 to 1.03 of the formula's.

The ambient rms s has s² = q / 4σ. For a fall from 6 to 3% at 0.5 Hz, d = 0.153 √T A/s, where A is the rms of |z| over the T seconds since. With A = 5 s, d is 2 after 7 s.
The case that stayed open had d = 1.5 at 7 s, so no method could have told it.

`bench falls` computes this from the simulator's states. On 120 grids that nothing was tuned on (`--seed 9360000`), the windows were:

| Seconds after the fall | Windows | The told fit misses | Stale: now; first fix; 0.5.0 | Over a point high: now; first fix; 0.5.0 |
|---|---|---|---|---|
| Under 4 | 181 | 28 | 71; 76; 114 | 90; 85; 123 |
| 4 to 7 | 179 | 11 | 15; 15; 94 | 38; 26; 120 |
| 7 to 16 | 541 | 28 | 3; 5; 47 | 16; 8; 143 |

From 4 s on, there are fewer stale windows than the told fit misses. They are not all the same windows: 7 of the 18 had d of 4 or more. In the first 4 s the estimator is behind the bound,
which assumes that the mode is seen alone. No bound was derived for a fit that must part it from its neighbours.

## Fix

`check.fall_odds` gives each mode the odds of a fall against none. It averages the likelihood over falls to between −1 and 3.5%, at five moments in the last 10 s. An end that is too faint to show a fall so gives even odds.

- If a quarter of the witnesses beyond f have odds of 2.5, the mode is withheld as `model_fails`, with a range down to zero, for that window and two more. No history overrules that.
- If as many have odds of 1.2, it is published with an interval that reaches down to zero, and an error to match. If that error is over 3 points, it is withheld.

The first fix withheld a mode at 1.7 standard errors of any fall, which lost 13 in 100 answerable healthy modes. Most of those are now published, with the wider interval. So are some that truly fell: that is the table's last column.

## Tried

These are from a replay of 152 falls and 110 healthy ringdowns of 12 or 16 areas. Each rule's limit was set to withhold 3 in 100 answerable healthy modes.

| Rule | Stale from 4 s on | From 7 s on |
|---|---|---|
| None | 269 | 130 |
| The largest score of four moments, held for two windows (the first fix) | 138 | 62 |
| The odds | 115 | 56 |
| The odds from exact waveforms of a fall, and not its first order | 115 | 55 |
| The same, with the mode's load noise learnt afresh for each fall | 116 | 56 |
| The odds, told the load noise (an earlier replay, in which they left 105 and 52) | 85 | 45 |
| Told the state, the load noise and the old damping | 69 | 35 |

What a window lacks is the level of the load noise. It has about five degrees of freedom for it, and takes a fall for more noise. The rise of a track's error did not tell falls from chance.
Without the two further windows, 8 more of 743 healthy modes were published, and no more were stale. They were kept, so that a clear fall is withheld.

**Test.** `tests/estimator/test_falls.py` holds the estimator to the told fit from 4 s on. That replaces the expected failure, which asked for what that fit cannot do.

**Cost.** About 3 in 100 answerable healthy modes are withheld, and about 8 in 100 get the wide interval. [The table](estimates-after-the-second-fixes.md) has the whole cost. A coordinator of 0.5.0 ignores both marks.
