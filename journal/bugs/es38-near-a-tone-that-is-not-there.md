# ES38: `near_forced_tone` on a grid with no tone

**Found by** a model that tested the estimates, as a lead. It is what [ES21](es21-poor-mode-taken-for-a-tone.md) left, and no new bug.

**Measured,** on 8 new grids of each kind, with a fault at 70 s and no tone.

| The main mode | Published | Withheld as `near_forced_tone` |
|---|---|---|
| 7%, usual load noise | 94 | 0 |
| 6%, four times the load noise | 71 | 0 |
| 2%, four times the load noise | 73 | 8 |

No healthy mode was withheld in these runs, but a second model found some that are, at 4 to 8 times the usual load noise. That errs on the safe side. A mode of 2% under such noise already swings by itself before the fault, and a tone of changing size does the same (ES12). To withhold it, with a range, is the safe answer.
