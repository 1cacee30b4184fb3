# The estimator after the third fixes

This follows [the second table](estimates-after-the-second-fixes.md). It covers the narrower rule for sidebands, the further fixes of CO14 and ES7, and [the restored tests](loosened-tests-of-modes.md).

## What each rule costs

The votes of 55 core grids (`--seed 7100000`) were replayed under attack, with one rule taken out at a time. Before these fixes they answered 90.8%, and 0.5.0 answered 94.7%.

| Without | Points gained | What the rule is for |
|---|---|---|
| Weak signs of a fall | 2.1 | They halve the stale figures from 4 s after a fall on. [No cheaper rule was found](bug-es1-old-damping-after-a-fall.md), so this cost stays. |
| The rule for sidebands | 1.5 | False modes after a second disturbance. It is now narrower, which gave back 1.3 points. |
| Clear signs of a fall, a failed check, a quickening decay, a blur, or a swing that few areas read | 0 each | |
