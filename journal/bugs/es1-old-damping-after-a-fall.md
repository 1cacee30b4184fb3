# ES1, PC2 and AD9: the old damping was published for up to 13 s after it had fallen

**Found by** the tester of the estimates (ES1), the check of clients' requests (PC2), and a reading of the docs (AD9). All are models.

**How it showed.** A ringing mode fell from 6% to 2%, and 5.4 to 5.9% was published for 13 s more.

**Cause.** A fit weighs the loud first seconds most, and so did the check for a drifting pole. That check is two-sided and has four degrees of freedom, so it needs strong evidence.
A steady history could overrule it, and repeated votes (AD10) delayed it further.

**It is still open: a real attempt to end it failed.** The old figure is published less often and less long than by 0.5.0, but it is published. [Withholding more](#withholding-while-a-fall-cannot-be-ruled-out) ends it only by withholding most answers.

## A fit that is told the truth

A mode's state follows dz = (−σ + jω) z dt + dw, where the load noise has E|dw|² = q dt. Assume that dw is circular, with the same size in every direction. Let a fit be told z without noise, q, the old σ, the fall Δσ and its moment. By Girsanov's theorem, the log likelihood ratio of the fall is

    (2 Δσ / q) Re ∫ z* (dz − (−σ + jω) z dt) − Δσ² E / q,   where E = ∫ |z|² dt since the fall.

Under that assumption, the best test is on the fall that it reads, Re ∫ z* (…) / E, whose standard error is √(q / 2E). The two dampings lie d = Δσ √(2E/q) such errors apart. A test that doubts 3 healthy windows in 100 must ask for 1.88 errors, and so tells a fall
about Φ(d − 1.88) of the time. On healthy grids, that reading's spread was 0.99 to 1.03 of the formula's.

The ambient rms s has s² = q / 4σ. For a fall from 6 to 3% at 0.5 Hz, d = 0.153 √T A/s, where A is the rms of |z| over the T seconds since. With A = 5 s, d is 2 after 7 s.

This was once offered as proof that no method can do better. It is not, as a model that tested the fix showed (ES44):

- The simulator's load noise is real, and not circular. In the case of `test_even_in_four_times_the_load_noise`, its two axes differ 75 times. A fit that is told the same state and uses that has d = 61 at 7 s, where the formula gives 1.5. Sensor noise may take that gain away, but nobody has shown so.
- Even by the formula, d = 1.5 is told 35 times in 100.
- A wrong figure can always be avoided by withholding. Any such bound is a price in answers, and no impossibility.

`bench falls` computes the told fit from the simulator's states. On 120 grids that nothing was tuned on (`--seed 9360000`), the windows were:

| Seconds after the fall | Windows | The told fit misses | Stale: now; second fix; first fix; 0.5.0 | Over a point high: now; second fix; first fix; 0.5.0 |
|---|---|---|---|---|
| Under 4 | 181 | 28 | 65; 71; 76; 114 | 70; 90; 85; 123 |
| 4 to 7 | 179 | 11 | 11; 15; 15; 94 | 14; 38; 26; 120 |
| 7 to 16 | 541 | 28 | 2; 3; 5; 47 | 10; 16; 8; 143 |

The told fit's misses count in every window, also where nothing is published, and it doubts fewer healthy windows than the estimator. So its column does not show that the estimator is as good.

## Fix

`check.fall_odds` gives each mode the odds of a fall against none. It averages the likelihood over falls to between −1 and 3.5%, at five moments in the last 10 s. An end that is too faint to show a fall so gives even odds.

- If a quarter of the witnesses beyond f have odds of 2.5, the mode is withheld as `model_fails`, with a range down to zero, for that window and two more. No history overrules that.
- If as many have odds of 1.2, it is withheld in the same way, for that window alone. A mode that already reads under 3% is published then, with an interval down to zero.

The first fix withheld a mode at 1.7 standard errors of any fall. The second brought in the odds, but published on the weaker ones with a wide interval, which was ES44.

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

## Withholding while a fall cannot be ruled out

An end that is too faint to show a fall has odds of 1. So a limit under 1 publishes a mode only while its newest cycles are loud enough to speak against a fall.
This is a replay of 580 falls, 132 core grids of 40 areas and 50 steady ringdowns. The limit applies to readings of 3% or more.

| Withheld at odds over | Right answers lost on the core grids, of 1,651 | Published modes lost, where nothing fell | Stale under 4 s; 4 to 7 s; from 7 s on |
|---|---|---|---|
| Never | 0% | 0% | 641; 465; 272 |
| **1.2, as now** | 3.3% | 6.5% | 379; 80; 56 |
| 1 | 6.3% | 17% | 345; 60; 32 |
| 0.8 | 15% | 32% | 306; 37; 17 |
| 0.6 | 26% | 48% | 236; 17; 6 |
| 0.4 | 42% | 64% | 163; 4; 2 |
| 0.2 | 64% | 80% | 83; 0; 1 |

Even the last row misses the target. A mode of 8% at 0.5 Hz shrinks 20 times in 12 s, so its damping is often known well from a window whose last 7 s hold little but load noise.

These were tried on the same replay, or on its first 160 falls and 55 grids:

| Attempt | Result |
|---|---|
| Odds for falls of 7 s ago or more alone, with a limit under 1 | It lost 18 points of the answers to leave none of 54 stale, and a test of 160 falls cannot show that none are left. |
| Other moments, sizes of fall and shares of the witnesses | None was clearly better at the same cost. |
| Weak signs are remembered until the odds fall under 0.8 | 45 stale for 55, at 4.6% of the answers for 3.5%. A limit of 1.1 does as well. |
| Boosted trees on all the tail's readings and errors, and on the track's earlier errors, which hold the earlier level of the load noise | Cross-validated, they left 10 stale from 7 s on where the odds left 7. Under 4 s they left 57 for 97. |
| A limit of 1 for votes rougher than 0.5 point, and of 2 for the others | It was built. In the replay it left 39 stale for 57, and cost fewer answers. On new seeds it left 4 for 3 in 160 falls, and `model_fails` took 4.1% of the answers for 2.3%. It was taken out. |

An area's own memory of the load noise was not built. The replay that was told that level gained only a seventh, and `audit` could not repeat a fit that rests on more than its window.

**Test.** `tests/estimator/test_falls.py`. `test_even_in_four_times_the_load_noise` was an expected failure, and the second fix removed it. It is back unchanged, and passes. `test_es1_*` in `tests/known/test_estimates.py` has two falls that are still published after 7 s.

**Cost.** The strong odds withhold about 3 in 100 answerable healthy modes. [ES44](es44-old-damping-behind-a-wide-interval.md) has the cost of the weak ones. A coordinator of 0.5.0 ignores both marks.

## In release 0.7.0

Each figure now [says what time it describes](../describes-until.md), and one statistic replaces the three gates above. What remains is a limit: a figure from before a fall can still be published after it, under its own date. `tests/estimator/test_falls.py` holds it to that.
