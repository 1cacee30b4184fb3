# JE11: a ringdown over an unknown tone has a wrong damping

**Fixed** in its cases: an area [looks for a tone before the onset](../error-model.md#tones). That needs 3 s of samples before the fault, and its rate on new recordings was not measured. Both tests are in `tests/estimator/test_stories.py`. What follows is the earlier state.

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** In 5 of 32 recordings that open 5 s before a fault, with a tone on the mode, a figure was wrong. One gave 0.2% for a true 6.8%.

**Cause.** No window showed the tone before the fault, and every area fits tone and mode as one pole.

**Fixed in part.** [Withholding a reading that sinks](../shared-errors.md#withholding-the-figure-and-keeping-the-alarm) mended three of the five recordings. In the others, the tone was published as the mode once the loud seconds had left the window.
A track now remembers that its decay has slowed. If its reading then cannot be told from zero, it is withheld, and alarms keep its figure, since a mode that has lost all its damping reads the same.

**Measured.** On the first 32 recordings the wrong readings fell from 7 to none, and on 48 new ones from 6 of 264 to 3 of 242. **The bug is open.** An area could seek a tone in the seconds before the onset, which was not tried.

**Cost.** A mode that truly falls to about 0% is withheld too. No alarm came later on 100 falls.

**Tests.** `test_je11_*` in `tests/estimator/test_stories.py`. The one in `tests/known/test_damping.py` is expected to fail.
