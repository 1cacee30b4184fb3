# UP2: few modes were answered during an upgrade

**Found by** the model that measured the fixes' costs.

**How it showed.** `drill upgrade --old` from 0.5.0 kept P1 to P5, but failed with "only 1 of 15 answerable modes were answered". In the step that upgrades
one machine first, 0 of 10 modes were answered, and two windows were refused as `too_uncertain`. That step answered 10 of 10 and 12 of 12 in the two
full runs before, which failed by [UP1](bug-up1-upgrade-drill-false-breach.md). A later run of that half alone passed. The machine was busy throughout.

**Cause.** Not known. The drill deletes its history, and ignores `--dir`. The first thing to try is a restart in the middle of a ringdown, after which
the rules for tones may withhold its modes.

**Open.** It has no test, because it has not been reproduced.
