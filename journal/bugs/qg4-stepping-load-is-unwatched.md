# QG4: a load that steps each second is unwatched

**Found by** a model that reviewed how limits treat held values.

**How it showed.** A load stepped to a new level each second, and swung by 8 MW at 1.4 Hz too. It had 13 to 24 MW from 1 to 5 Hz. Its limit in that band had no size in five of six looks. In one of two runs, its alarm stayed an alert where an emergency was due.

**Cause.** The steps are taken for a source with one value a second, and all that lies above 0.5 Hz for images.

**Open.** No fix has been tried. A held value rests exactly between its steps, while this load keeps its noise.

**Tests.** `tests/known/test_steps_and_harmonics.py`.
