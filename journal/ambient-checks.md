# Checking the ambient model over time

**Problem.** A spectrum cannot tell why a peak is as wide as it is. A 2% mode whose frequency moved read over
6%, a wandering tone read as a 2% mode, and a mode that had fallen to 2% ten minutes before read up to 4.7%.
Of 952 readings in the ambient traps, 50 were wrong.

The fitted model gives the blend of a pair's traces that holds one peak and the least of all else. Each check
looks at that signal over time. The limits come from six recordings of each trap and 50 healthy grids.

| Question | Statistic | Healthy | The trap |
|---|---|---|---|
| A tone? | Its size varies less than Rayleigh's law says, in deviations | under 2.5 in 99 of 100 | 8 at 20 minutes, 6 at 7 |
| Does it drift? | Power sways between the peak's sides, in deviations | under 1 in 90 of 100 | 5 at 20 minutes, 3.4 at 7 |
| And then | Gain in likelihood with the drift taken out, a degree of freedom | up to 1 | 1.6 to 6 |

Neither has power at 200 s: the drifting mode then read 5 to 8% in half of the recordings. So nothing is
published from under 280 s, and only a range is given.

Following a drift also follows some of the mode's own phase noise, and leaves some drift. The two roughly cancel
(1.4 to 2.8 for 2), but the fit's error knows of neither, so it is doubled. Beside a wandering tone, a 7% mode read
about 5.5%, as a resonance has wider skirts than the tone. That error is doubled too.

### A tone that only some pairs recognise

On one fresh recording in eight, a tone 0.05 Hz from a 7% mode was published as a mode at 2%. Pairs that recognised
it cast no vote, so the rest looked unanimous. These are the shares of the pairs whose steadiness passed each limit,
at 6 tones that were published and 612 true modes:

| Limit, deviations | 1.5 | 2 | 2.5 | 3.3, which stops a vote |
|---|---|---|---|---|
| At a tone, the least | 62% | 53% | 48% | 12% |
| At a true mode under 5%, the most | 58% or more | 25% | up to 12% | up to 12% |

So counting only the pairs that abstain, the first plan, would have missed the tones that matter. A pair reports a
suspicion from 2.5, and still votes. If more pairs suspect a tone than liars and strays can supply, about 27%, a mode
under 5% is withheld as `forced_or_undamped`. Its range starts at 0 and it keeps its warning, since either truth needs
attention. A limit of 2 withheld a true 3% mode in one of ten synthetic grids.

The suspicion travels as a swing of the kind `oscillating`, which this series did not use, and makes no notice. As a
vote with no span it would have entered the poll, and every tone would have been listed as a mode.

**Still open.** A tone that is fainter yet merges with its neighbour, which then reads about 0.03 Hz off, and at 5% for 7.

## A fall in damping

Load noise drives a mode as hard whatever its damping, so a fall from 9% to 2% raises its power 4.5 times, in a
band that gets narrower. A likelihood ratio between the powers before and after each moment finds that with no
model, for a millisecond. The mode is then fitted again on the samples since, with a prior on its drive.

- **The old test for disturbances would have cut the fall out**, as loud. Loudness is now judged on what a short
  predictor cannot foresee, which a fall leaves as it was. One limit replaced two.
- **A median is too slow.** Pairs near a node notice late, and with liars voting calm, three quarters of the
  honest pairs must agree to move it. So about a quarter of the areas are enough to withhold the old figure and warn.
- **The 95% limit was too slow.** Asking each changed vote's interval to end under 5% gave a median of 216 s to the
  alarm on ten grids. Those votes have passed a test at 1 in 100,000 already. One standard error gave 120 s, and no
  alarm in 30 quiet hours. But 24 further hours had one: a 6.5% mode swelled by chance, and read 2.6 to 3.8% over
  three minutes. So those votes must also read under 3%.
- **A lower limit for a change**, 9.5 for 12, gave 96 s and no alarm either, but four stray notices. It stays at 12,
  as real loads are less steady than the simulator's.
- **Slow modes hid a fall for ten minutes** (3.7 and 3.9% at 0.2 and 0.27 Hz). Where the average is under 5% already,
  half the evidence will do. The price is that a steady 3% mode is now and then withheld as `changing`.

A faint tone that starts on a mode looks like a fall for minutes, and raises the same alert. It is not published
as a damping until 560 s have passed, by when its steadiness shows.

## Bursts

The search for gated sines was kept, on the pair's blend. Subtracting a burst with the mode's own shape failed,
with 8 of 16 grids misleading under a tone that sounds 2 minutes in 6: a forced swing has a shape of its own, and the
pair had given it a resonance of its own. With a separate size in each area there were 2. Two peaks at one
frequency are now a reason for doubt in themselves.

A tone that comes and goes 0.01 to 0.05 Hz beside a mode was still published as that mode's damping, such as 1.9% for
8.1%. In those grids most pairs had found and subtracted bursts, and the peak had stayed sharp. So a pair that finds clear bursts
now also reports that it suspects a tone, which withholds a mode under 5% by the rule above. It needs no new constant.

| On 112 grids with such a tone, or a mode at 1% | Published | Misleading | Under 5%, and outside its interval |
|---|---|---|---|
| Before | 90% | 4 | 7 |
| Any burst raises a suspicion | 87% | 2 | 3 |
| Only where the peak still reads under 3% | 89% | 4 | 6 |
| **Only where the bursts gain one more burst's price** | 88% | 2 | 3 |

The first rule withheld a healthy 5% mode whose chance swelling all areas shared. With the chosen one, healthy grids
lost no mode of 229. Looking for 12 bursts in place of 4 mended nothing more, and cost healthy grids 6
points of their published modes. **Still open:** a tone that repeats a dozen times, within 0.01 Hz of the mode, leaves no single burst
that stands out. One such grid in 128 read 0.6% for 3.3%.

## The false warning on a quiet grid

"May be poorly damped" meant that the votes' median could be under 5%, and any sharp peak could vote, however
rough. Chance peaks are sharp. The warning now needs more votes than liars can spoil, each a standard error under 5%.

## Withheld modes that do not exist

About one record in ten listed one, from three causes. Each rule only hides an entry. The peak stays among the own
estimates, which P4 compares with, and a peak that has a certificate or a warning is always listed.

- **Liars topped up a stray vote or two.** A listing needs the margin for strays that a warning needs: 7 fell to 3 on 64 grids.
- **A blunt vote reaches several peaks,** so pairs that blurred two modes made a third between them. A vote counts
  for the best attended peak only.
- **The floor's misfit at 0.11 Hz,** over short spans, gave entries such as "7 to 60%". A peak with too few witnesses
  that is also too uncertain is listed only if it reads under 5%.

Rules for the second, on 168 grids with 690 modes seen, of which 10 votes are what liars and strays can cast:

| More than 10 votes that are | Phantoms at 20 minutes; at 10 | Modes published or given a range |
|---|---|---|
| cast at the peak | 8; 14 | 662; 628 |
| **not cast at a better attended peak** | 2; 2 | 662; 622 |
| nearer to it than to any other | 3; 4 | 659; 625 |
| within 0.02 Hz | 2; 6 | 659; 625 |

The cost is that a true mode which few pairs see goes unlisted more often: the entries fell from 230 to 194.

## More modes on damped grids: what did not work

Of 70 modes that 48 damped grids did not publish, 43 had an agreed frequency and dampings too scattered for P4's
one point. In 18, the 95% interval alone was over 12 points wide.

| Change | Published; or a range | Covered | Why it was left |
|---|---|---|---|
| None | 60%; 89% | 98% | |
| Twice the steps, to a quarter of the tolerance | 59%; 91% | 98% | Within chance, for a sixth more CPU |
| A spread of 0.16 for like damping | 60%; 92% | 95% | Intervals hold less often, on `mixed` too |
| A gain of 5.5 for a blunt resonance, and the same as before for a sharp one | 65%; 90% | 98% | It published two modes that do not exist, each just under the slowest true one |

Keeping the higher gain under the slowest mode is the next thing to measure. It split a sharp mode in 1 of 60
synthetic pairs, against none.
