# ES65: a ringdown over a faint tone that the areas reported had a wrong damping

**Found by** the model that tested the last fixes to detection.

**How it showed.** A tone of 1.4 mHz and 8 MW lay on a mode, and had a confirmed `sustained` notice. After a small fault, the mode was published at 6.5 ± 0.4% or 4.5 ± 0.4%, for a true 5.5%.

**Cause.** No fit had read the tone, so the history did not hold it. The areas marked it in their reports, but those marks counted only after a gap ([CO5](co5-tone-forgotten-in-a-gap.md)).

**Fixed in part.** Without a gap, the marks of more than f areas now count too, if they lie within 0.05 Hz of the ringdown and the history knew neither a tone nor a mode there. The ringdown is then withheld as `near_forced_tone`.
The three runs that showed it are all withheld. In 40 runs with a poorly damped mode or a far tone, the number of published modes is unchanged, and so it is in the 13 cases of the public contest.

**Still open.** A reading that can be certified under 3% is published, and the tone may have pulled it down. Its later readings of over 3% are withheld since the fix of [ES90](es90-earlier-fault-undoes-es65.md).
Withholding those let one liar and one honest area take away a true emergency ([ES81](es81-planted-tone-takes-an-emergency.md)). The test's case at 2% is expected to fail.

**Tried.** Areas also call a natural mode of about 1% sustained. Until the history kept its modes across a disturbance (`modes_hz`), one of those 40 runs lost 12 modes after a second fault.

**Test.** `test_a_ringdown_over_a_tone_that_was_too_faint_to_fit_is_withheld` and the next, in `tests/estimator/detection/test_tone_history.py`. A check there had required that the marks be ignored once a gap is over. It now requires that of marks with no place, which still count only after a gap.

**Cost.** Such a ringdown has a range in place of a figure. The solve's memory has one more field, which 0.5.0 ignores.

## In release 0.7.0

It is fixed. A mark takes more than 2f areas, and then withholds a reading of any damping: see [the table of rules](../withholding-rules.md#tones). A tone that no more than 2f areas hear, and that no fit reads, is no longer allowed for.
