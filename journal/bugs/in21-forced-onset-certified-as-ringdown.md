# IN21: a forced swing's onset is certified as a ringdown

**Found by** the model that tried files as a user would make them.

**How it shows.** With few areas, the onset of a forced swing can be certified as a heavily damped ringdown. With six areas it happens in 2 of 60 draws of the noise, and the test uses one of those. In 0.5.0 it was 4, and none with twelve areas.

**Cause.** It was not traced. The areas' fits seem to describe the tone's growth by a heavily damped mode.

**Fix.** The fits did describe the tone's rise by a pole of 25 to 28%, and that pole, or one of under 1 mHz, then counted as another mode that rang. So the tone itself was also published, as a growing natural mode.
A reading of 20% or more is now withheld beside a level swing of a third of its size or more. Only a mode under 20% and over 1.5 mHz shows that a disturbance rang the grid. On the 60 draws, the wrong modes fell from 8 to none,
and the tone was published as forced in 1,073 windows, for 822.

**Test.** `tests/estimator/test_stories.py`.

**Cost.** A true mode of 20% or more is withheld beside such a tone.
