# QG4: a load that steps each second is unwatched

**Found by** a model that reviewed how limits treat held values.

**How it showed.** A load stepped to a new level each second, and swung by 8 MW at 1.4 Hz too. It had 13 to 24 MW from 1 to 5 Hz. Its limit in that band had no size in five of six looks. In one of two runs, its alarm stayed an alert where an emergency was due.

**Cause.** The steps are taken for a source with one value a second, and all that lies above 0.5 Hz for images.

**Fix.** A slow source either jumps and rests, or moves along lines. A signal that jumps and goes on moving is a load, so all its rows count as measured.

The check ran on 1,200 signals with 1 to 12 values or steps a second. Half of them were rounded, and a fifth had gaps. Of the 400 stepping loads, 366 are now watched at every frequency, where 161 were. The 400 held signals and the 400 interpolated ones are judged as often slow as before, so [NI2](ni2-limit-counts-an-image.md) stays fixed.

**What is left.** A load that is rounded so coarsely that it rests between its steps gives the same samples as a held value. Its limit is then reported as unwatched.

**Tests.** `test_qg4_*` in `tests/alarms/test_limits_on_streams.py`.
