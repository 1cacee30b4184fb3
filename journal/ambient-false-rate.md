# One false warning a week

This ends DY4 and DY5, and narrows DY6. It sets the margins of [the rivals](ambient-rivals.md).

**Problem.** Two false warnings came in 32 simulated hours, and no week had been run. A new kind of day, `bench days drop`, showed worse: a mode that steps from 15% to a healthy 6% warned on 11 of 24 grids.

We logged every pair's likelihoods over 171 ordinary hours, 32 falls, 32 slides, and 104 days with a tone, a drop, switching or restless loads. Rules were then replayed on those logs, with four spoiled votes that always call for a warning.

## The rule

A rival that comes n times a week passes a margin m about n exp(-m) times. That gives 14 over no change, 4 over a tone and 3 over a healthy drop.
We had expected to need a margin that grows as the mode gets slower. It is not needed: a likelihood already gathers more slowly there.

| Cause of false warnings | Change | Its price in a true fall |
|---|---|---|
| All healthy rivals were dropped once a change seemed old. By then the model has bent, and a fall gains up to 8 too much. | The fall's own likelihood counts only for 200 s. After that, the tracker decides. | 83 to 89 s |
| A drop to 6% | A margin of 3, not 0.3 | 89 to 95 s |
| A tone, for its first minute | A margin of 4, not 2 | None, but about 10 s in a slide |
| A tone that wanders | A rival 0.004 Hz wide, at any nearby frequency. It counts only when it fits better by 8. | None. At a margin of 2 against the fall, it was 161 s. |
| After switching, the move itself adds a peak. And a span of two minutes starts from even odds of a poor damping. | A wide peak gets 4 more, and a short span needs odds of 5, not 3. | None that 20 grids could show |

A figure is now withheld from log odds of -3.5 that the mode has fallen, and not from -1.5. In 9 slides of 10, it is last shown as over 5% by 56 s after 3%, where it was 128 s. That costs a point of covered time.

## Wrong guesses

- We first turned the fall's own likelihood off after switching, and let the wandering tone compete there. A true fall that came with switching then took 245 s, not 125. Only `switching-fall` showed that.
- The tuning week allowed the tracker odds of 2, which told a slide 24 s sooner. A week on the seeds from 7,000 then had three false warnings, all on modes at 6.0 to 6.4%, and for 16 to 64 s.
  So the odds are 3 again, and the limit of 200 s was 250. Those seeds have thus been tuned on.

## What stops the slide's goal

| Design, replayed on the same logs | Median after 3% | Ordinary days of 128 with a false warning |
|---|---|---|
| **The tracker at odds of 3, or the fall's own likelihood** | 127 s | 0 |
| The tracker alone, with no rivals | 127 s | at least 1 |
| At odds of 2 | 103 s | 0, but 3 on new seeds |
| At odds of 1, and a margin of 2 over a tone | 67 s | 4 |
| At odds of 0, and none | 43 s | 5 or more |

On the seeds from 8,000, the week had one false warning, a fall took 128 s and a slide 104 s. The falls of the tuning seeds took about 100 s: the delays fall into two groups, so a median of 30 is unsure.
`bench days bound` gives 75 and 39 s on 15 of those grids, and gave 123 s for a fall on others. Our samples are also about 21 s old on average, which leaves an ideal test at 96 and 60 s, just at the goals of 100 and 60.

## Open ends

1. Both delays miss their goals. Parts of 6 s would win 6 s back, at [a cost](ambient-cost.md). [A second channel](ambient-groups.md) would bring each pair nearer the ideal test.
2. `drop`, `tone`, `switching` and `restless` were not run on new seeds with the final rule. Replayed on the tuning logs, 2 of 24 drops to exactly 6% still warn.
3. A slow mode can stay small for minutes after it falls. On a live cluster, one at 0.18 Hz and 1.5% was `changing`, with no warning after 330 s. The earlier rule gave the same on those traces, and the window series raised an alert after 234 s.
4. For 20 minutes after some loads become restless, only 88% of the ranges hold.
