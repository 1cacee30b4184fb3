# Naming liars without blaming honest areas

## The problem

Safety does not depend on naming anyone, but operators need to know which areas to visit. The aims
were to name 90% of forgers who add 2 points within 5 answered windows, and to exclude under 1% of
honest areas. Windows overlap by 90%, so an honest area's error persists just as a forgery does, and
repeating the test adds little evidence.

## Votes

Stored ballots of 88 tuning grids of 100 areas were replayed through each statistic.

| Statistic | Named in 5, +2 points | Honest excluded |
|---|---|---|
| The worst vote, in its claimed errors | 39% | 0.15% |
| The same, tuned | 68% | 0.7% |
| The signed sum over modes, errors scaled to the real scatter | 72% | 0.6% |

With a better local fit, a search over 8,640 settings gave the frontier: 73% named at 0.05%
excluded, 79% at 0.2%, 81% at 0.4% and 84% at 0.7%. It is flat because some forgers cast few votes,
or votes too rough to show 2 points. Excusing a vote that also errs in frequency, as a blur of two
modes does, was in all the best settings at the strict end.

A setting near the loose end was tried first. It named about 90% on `bench accuracy`, but excluded
1.2 to 1.8% of honest areas, and a third of the default demo's windows listed an exclusion. A
setting near 0.2% was taken instead.

It was tuned again for the fit that ties modes to one blow, on 172 tuning grids of 40 areas. Most of the
honest areas that a looser setting excludes have voted too low, so those votes got an allowance. The
last column mirrors the same votes, as a forger who makes modes look worse would cast them.

| Setting | +2 named | +10 | Faded in | Honest excluded by votes | −2 named |
|---|---|---|---|---|---|
| As before | 78% | 85% | 80% | 0.38% | 78% |
| Looser | 84% | 88% | 85% | 0.99% | 84% |
| Looser, allowance 0.5 | 84% | 88% | 85% | 0.59% | 75% |
| Allowance 1 | 84% | 88% | 85% | 0.52% | 59% |
| Allowance 2 | 84% | 88% | 85% | 0.48% | 11% |
| Much looser, allowance 1 | 88% | 90% | 89% | 2.1% | 76% |

The search by itself chose an allowance of 2, since the benchmark has no forger who lowers damping; 0.5
was taken. That table left out the test of pulls, and fresh seeds showed the mistake: on 44 grids of 100
areas the setting excluded 1.5% of honest areas, half of them by their pulls. Sharper fits pull harder.

| Setting, on those 44 grids | +2 named | +10 | Faded in | Honest excluded |
|---|---|---|---|---|
| As before | 84% | 96% | 89% | 1.07% |
| Looser, allowance 0.5 | 88% | 98% | 91% | 1.50% |
| And named at 10 times the usual pull, not 7 | 87% | 98% | 88% | 1.10% |
| And twice the excuse for an error in frequency | 87% | 97% | 86% | 0.76% |
| And a sum over modes of 1.4, not 1.2 | 83% | 97% | 83% | 0.61% |

The product lies between the last two rows. The forgers left unnamed are mostly on heavily damped grids, where they cast no vote or one whose error is
as large as the lie. **The 90% aim is missed for the sake of the 1% one.**

Adding each area's pull as evidence named more forgers at +10 points (92% against 85%), who often
cast no vote, and none more at +2. It was left out: the test of pulls already names them in the window.

## Pulls

| Option | Result |
|---|---|
| Full weight up to 4 times the median pull | A tenth of the areas, pulling just under it, moved the root by 0.15 point in the median window. |
| **No weighted proposal further than 1.5 points** | 0.04 point. |
| Scoring frequency and damping alike | 2.8% of honest pulls exceed 1.4, against 1.1% for damping alone. Frequency now counts at 0.4. |

Informed poisoners at 2 points were named in their first window only 72 to 77% of the time. A pull
creeps towards the area's slope at a rate set by the penalty, and the solve stops first. More rounds
would cost delay. The slope can be extrapolated from two replies instead, and compared with the area's
own ballot. On 90 tuning grids of 40 areas, the largest over an area's modes was, in points:

| Statistic | Honest, 99th percentile | 99.9th | Poisoners, 10th percentile |
|---|---|---|---|
| The extrapolated slope | 0.84 | 1.78 | 1.97 |
| Its excess over the vote, no vote counting as zero | 0.41 | 1.30 | 1.90 |
| The same, on voted modes only | 0.20 | 0.46 | 1.18 |

The last two are used, with limits of 1.4 and 0.7. That named 93%, and honest exclusions went from
0.40% to 0.46%. A poisoner who votes as it pulls escapes this test, and is left to the test of votes.

The first reciprocity test compared each reply with the area's opening fit. Capping curvature at 1
gives a second test for free, and neither needs the opening. A checksum pairs each reply with its
target, so restarts and failovers cannot make an honest area fail.

## Only calming lies

On outside traps with no attack, those settings excluded honest areas 1,586 times in 22,056 records, and
659 times in the ambient series. An island was excluded as liars while its swing grew. Four fifths came
from the votes. A faint ringdown's errors have long tails, one bad draw lasts for ten overlapping
windows, and the suspicion then outlasted the quiet minutes after it.

The votes of the traps and of 180 tuning grids were replayed through each change in turn.

| Statistic | Exclusions on the traps | +2 named in 5 | +10 | Faded in |
|---|---|---|---|---|
| As before, but only votes above the median | 817 | 79% | 83% | 70% |
| And areas under 0.3 of the mode's amplitude not judged | 789 | 77% | 82% | 70% |
| Or suspicion wearing off four times as fast | 628 | 79% | 83% | 70% |
| Or claimed errors times 1.6 | 73 | 75% | 79% | 59% |
| **Errors times 1.4 or more, and a floor of 0.15 point in place of 0.55** | 61 | 77% | 82% | 72% |

Amplitude was the wrong guess for "does not see this mode": the area's own error already says so. The
fault was the floor. It was too wide for sharp votes and did nothing for rough ones. After the local fit
changed, a second search set the factor to 2. Not judging a vote whose own model check failed halved
what was left, from 42 to 19 on the hardest traps, and cost 2 to 4 points of the forgers named.

An area is no longer named for a large pull that its own vote accounts for, unless it calms the mode by
over 3. Of the honest pulls with no vote behind them, three in four asked for less damping, so only the
other direction counts. That also ended the sparing of a tone's likeliest sources, and the scaling of
pulls by their median. The price: a forger who makes modes look worse, or sends a loud sawtooth, is
outvoted and gets an unconfirmed notice, but is never named.

## When areas take turns

Once areas took turns to fit, a forger who adds 2 points was named within five windows 18% of the time, where it had been 61%. Two guards did that:
only a fresh vote adds suspicion, and none did for 12 s after a disturbance. Yet the `damping_step` trap excluded honest areas 126 times, where it had been 16.
As a mode's damping recovers, fresh votes run ahead of the repeated ones.

We stored the certified votes of 102 grids and 11 traps, with and without forgers, and replayed about 2,500 settings. The table leaves out the test of pulls.

| Setting | Honest excluded | `damping_step` | +2 named in 5 | +10 |
|---|---|---|---|---|
| As before | 0.024% | 42 | 27% | 36% |
| Judging repeated votes too | 0.19% | 173 | 58% | 77% |
| No wait of 12 s | 0.038% | 43 | 50% | 65% |
| **No wait, and no error scaled below what the area states** | 0.019% | 10 | 49% | 65% |
| Every vote judged, on the sum over modes alone, three windows running | 0.020% | 14 | 48% | 67% |

The fault was the scale. Areas share most of a ringdown's error, so their scatter is often half of what they state, and the scale followed it down. The first area to
see a change was then many deviations out. With the scale held at 1 or more, suspicion could be a plain count, and three constants do the work of eight.

The last row is simpler still, as it needs no count of repeats. But it misses a forger who calms one mode of three, or who lies in every other window.
With both cases covered, it excluded 0.05 to 0.08% of honest areas. Comparing fresh votes only with fresh ones gained nothing.

That setting was too tight. Areas had meanwhile begun to refit every short span, so more votes were fresh, and on new seeds 0.10% of honest areas were excluded, a quarter of them for their pulls.
Votes stored afresh gave 0.033% for it, and 0.009% with a wider limit on the sum and more allowance for a rough median. That cost 6 points of the mild forgers named.

The naming of 0.3.0 was not won back in full. It came with 0.15% of honest areas excluded, and no setting here reached it under 0.05%.
