# UP2: few modes were answered during an upgrade

**Found by** the model that measured the fixes' costs.

**How it showed.** `drill upgrade --old` from 0.5.0 kept P1 to P5, but failed with "only 1 of 15 answerable modes were answered". In the step that upgrades
one machine first, 0 of 10 modes were answered, and two windows were refused as `too_uncertain`. That step answered 10 of 10 and 12 of 12 in the two
full runs before, which failed by [UP1](up1-upgrade-drill-false-breach.md). A later run of that half alone passed. The machine was busy throughout.

**Cause.** The drill was wrong, and the upgrade was not. The scenario's first fault comes 7 s after the grid starts, when areas on a busy machine have few samples or none. No area then sees the disturbance, and the ringdown's modes are withheld as
`forced_or_undamped` or `too_uncertain`. The step took about 6 s, so the drill judged only the tail of that one ringdown. A run on three cores repeated it: 0 of 13 modes were answered, and 10 of them came before any machine was upgraded.

**Fix.** The releases now stay mixed for 72 s, which is two ringdowns. No limit was changed, and the first ringdown still counts. Two runs of that half on the same three cores answered 65 of 78 and 64 of 81 modes, and passed.

The drill also deleted its history, and ignored `--dir`, `--areas`, `--seed` and `--scenario`. It now heeds them, keeps its folder if it fails, and refuses `--faults` and `--plant`.

**Test.** `tests/drill/test_upgrade_options.py` covers the options. The drill itself needs an older installation, so it is not in the suite.

**Cost.** The drill takes 72 s longer.
