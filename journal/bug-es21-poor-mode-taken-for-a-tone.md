# ES21: a poorly damped mode that was already swinging is withheld after a fault

**Found by** the model that tested the fixes of the estimates.

**How it shows.** A natural mode of 1 to 2.8% was swinging before a fault, from load noise or because the recording or the cluster began in its ringdown. After the fault it was withheld as `near_forced_tone` or `model_fails`, mostly for its whole ringdown, on a grid with no tone. With a start in a ringdown, 81 right modes were published on 4 seeds, where 0.5.0 gave 169. With four times the usual load noise in that mode, it was 83 for 166. On those 4 seeds the first alarm came 4 to 6 s later, and three times it was an unconfirmed one in place of `low_damping`. It also showed with `up --play`. With no start in a ringdown, 162 of 171 were published. Release 0.5.0 does not have it.

**Cause.** From the code: `tones.with_suspicion`, from the fix of ES12, makes a sure tone of any swing of unknown origin over 4 mHz. The fix of ES17 spares only readings over 3%, so just the dangerous modes are left. The share of `model_fails` probably comes from the check for a fall (ES1).

**Open.** No fix has been tried.

**Test.** `test_es21_*` in `tests/known/test_estimates_after_fixes.py`, which is expected to fail.
