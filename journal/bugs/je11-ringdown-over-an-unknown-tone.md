# JE11: a ringdown over an unknown tone has a wrong damping

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** In 5 of 32 recordings that open 5 s before a fault, with a tone on the mode, a figure was wrong. One gave 0.2% for a true 6.8%.

**Cause.** No window showed the tone before the fault, and every area fits tone and mode as one pole.

**Fix.** It is open. [Withholding a reading that sinks](../shared-errors.md#withholding-the-figure-and-keeping-the-alarm) mends three of the five recordings, and the test now has one of the other two. An area could seek a tone in the seconds before the onset, however few they are.

**Test.** `test_je11_*` in `tests/known/test_damping.py` is expected to fail.
