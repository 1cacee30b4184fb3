# ES46: a calm grid cleared a `low_damping` emergency, with no better reading

**Found by** the model that tested the second fixes of the estimates.

**How it showed.** A mode of 1.7% rang once, in twice the usual load noise. It was certified at 1.7 ± 0.2%, and raised an emergency. A last, faint reading of 0.6% (−0.2 to 1.8) became the alarm's figure, and the alarm cleared in `quiet` windows. That happened in 12 of 66 such ringdowns. Release 0.5.0 has it too.

**Cause.** A reading whose interval holds zero may be a tone's, so its alarm ends with the swing. Only the newest poor reading was asked, so one rough reading undid all the sharp ones.

**Fix.** `Conditions.of_damping` passes over a poor reading that holds zero, if a sharper one of the 60 s before lies above zero and begins within its interval. On 60 of the tester's ringdowns, no `low_damping` alarm cleared.
One alarm did clear. It had risen as `poorly_damped`, and was never a `low_damping`.

**Test.** `tests/alarms/test_faded.py`.

**Cost.** A fading tone that was published as a sharp natural mode (ES3) now more often keeps its alarm until that lapses. How often was not measured.
