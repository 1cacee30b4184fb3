# Tying the modes' phases to one disturbance

## The problem

The held-out answered share stood at 90.2%. A list of the misses on tuning grids showed two kinds:
heavily damped modes that overlap, and five or six light ones in the first window with 12 s of
ringdown. Both are a lack of resolution. A mode has a free amplitude and phase in each channel, and
neighbours use that freedom to imitate a change in each other's damping.

## Pooling areas: the wrong guess

The belief was that one area's sensors are too alike, and that voting in fixed groups would cure it.
Each area fitted its partners' channels with its own, on 176 tuning grids (2,607 answerable modes).
A liar then spoils as many local estimates as a group has members, so the rule allowed for that many.

| Channels in a fit | Median is right | Certified | On damped grids | CPU, ms |
|---|---|---|---|---|
| Two of its own | 95.3% | 93.0% | 57.9% | 3.0 |
| One each from two areas | 96.2% | 92.4% | 52.4% | 3.3 |
| Two each from two areas | 96.7% | 94.1% | 62.7% | 5.7 |
| One each from three areas | 96.5% | 92.1% | 50.6% | 4.1 |

One point, for another exchange of messages and a weaker proof. Even a central fit of 30 areas, told
the true poles and onset, was right on only 79% of the damped modes. The reason is that the bound which
defines *answerable* takes each mode's state as observed. Any real estimator must also find the
shapes, and pays a factor of about |p + q*| / |p − q| for each neighbour q of a pole p. Among six
modes at 15% that is about 8, however many sensors there are.

## What helps: fewer unknowns

One disturbance starts all modes at one instant, and the shapes of swing modes are nearly real. So each
residue's phase is, up to its sign, a line in frequency: an offset for the kind of disturbance, and a slope
for its time. A fit that was told the true poles showed what that is worth, on the short and damped
windows only:

| Prior, for one area | Damped (351 modes) | Crowded (113) |
|---|---|---|
| None | 61.8% | 73.5% |
| Phases within 0.05 rad of the line, from 0.5 s after the disturbance | 71.2% | 93.8% |
| The same, from the disturbance itself | 73.8% | 96.5% |
| The same, with the offset free | 75.5% | 94.7% |
| Phases free, decay rates near a + bω² | 72.1% | 88.5% |

A free offset costs nothing, so a short circuit, a trip and a sensor's delay need not be told apart.
Real shapes alone had been tried before and gained 1 or 2 points: they tie the channels of one mode
together, and leave the modes free of each other.

## Getting there without being told the poles

*Loss* is the answered share, in points of the whole suite, that these hard windows cost (963 modes).

| Step | Loss |
|---|---|
| Free phases | 5.5 |
| The prior, added to a finished fit | 5.1 |
| and a score test that adds missing modes on the line | 4.5 |
| Keeping weak poles longer, dropping one of two rivals at a time, starting nearer the disturbance | 4.0 |
| A trend of decay rates that rises as a + bω², not as √ω | 3.7 |
| [Onsets timed by a forecast](onsets.md) | 3.4 |

The prior alone gave little. Its worth is that a pole with one unknown a channel can be found where
one with two cannot. Constants were set by two fractional factorial designs, of 64 and 32 runs, since
one run's noise (0.08) was as large as most effects. The largest was the number of passes, which is
why the fit [moved to C, for a time](python-fit.md). On 264 fresh grids of 40 areas, with the
[wider witness rule](witness-rule.md), the share under attack went from 92.0% to 96.0%.

A third channel, useless with free phases, now gains 0.35 point and doubles the cost. Using it only
where two leave a loud mode rough gains 0.3, and costs nothing measurable on stiff grids.

## Is a wrong prior quietly wrong?

That was the fear, since real shapes are complex. The prior has heavy tails, so a mode that is surely
off the line is let go. With every phase drawn at random the fit answered 90.2% and misled in 0 of
1,040 modes, against 90.7% and 1 of 1,047 without the prior. `bench local_fit` keeps that test. On
TOPS, whose machines have exciters and governors, the share moved by 1 point.

## What failed

- **Leaving the decay prior in the reported value** gained 0.2 point, and on grids with random phases
  took misleading modes from 0 to 0.45%. It still steadies only the neighbours.
- **Learning the noise from before the disturbance too.** It halved the spurious poles, but the loss rose
  by 0.2 to 1.0 at every setting. The likely cause is that 8 s smear the narrow peaks.
- **Correcting the bias.** Rough votes on heavily damped modes are low by about 0.35 of their error.
  Adding that back changed the loss by 0.01.
- **Fitting again from the disturbance's fitted time** gained 0.15 for half as much CPU again, and better
  onsets gained the same.
- **A fixed local pole in place of the polynomial background, or more bins:** nothing.
- **A low threshold for keeping poles** helps while modes are sought, but left a spurious vote in 30%
  of fits on clean ringdowns: a faint pole that takes up a loud one's load noise. A strict last
  pruning, and no vote for such echoes, brought that to about 3%, from 14% before all this.
