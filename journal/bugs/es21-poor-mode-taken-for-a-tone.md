# ES21: a poorly damped mode that was already swinging is withheld after a fault

**Found by** the model that tested the fixes of the estimates.

**How it shows.** A natural mode of 1 to 2.8% was swinging before a fault, from load noise or because the recording or the cluster began in its ringdown. After the fault it was withheld as `near_forced_tone` or `model_fails`, mostly for its whole ringdown, on a grid with no tone. With a start in a ringdown, 81 right modes were published on 4 seeds, where 0.5.0 gave 169. With four times the usual load noise in that mode, it was 83 for 166. On those 4 seeds the first alarm came 4 to 6 s later, and three times it was an unconfirmed one in place of `low_damping`. It also showed with `up --play`. With no start in a ringdown, 162 of 171 were published. Release 0.5.0 does not have it.

**Cause.** From the code: `tones.with_suspicion`, from the fix of ES12, makes a sure tone of any swing of unknown origin over 4 mHz. The fix of ES17 spares only readings over 3%, so just the dangerous modes are left. The share of `model_fails` probably comes from the check for a fall (ES1).

**Fix.** There are two changes in `certify/tones.py`. A swing that has only ever decayed, clearly and at one rate, is not suspect. And a tone of changing size no longer withholds a ringdown that is read to a point and is three times
as large as the tone ever was. That ringdown's error allows for the tone's bias. The share of `model_fails` fell with the new check for a fall (ES1).

On 12 seeds each, a start in a ringdown now has no mode withheld as `near_forced_tone`, for 167 before, and 446 published, for 239. With four times the load noise it is 22 for 81. No mode was wrong, and the 16 slowly wandering tones
of ES12 were still never published. These seeds were used in the work.

**Tried.** Without the limit on the error, a tone whose size had been read too low was published twice.

**Test.** `tests/estimator/test_stories.py`.

**Cost.** A tone in the solve's memory has one more field, which 0.5.0 ignores.
