# ES17: after a start or a cut, a healthy ringdown was withheld as `near_forced_tone`

**Found by** the short drill, which answered only 23 of 54 modes in one run. The fixes of CO5 and ES12 had caused it, and no release had it.

**How it showed.** A cluster started during a ringdown, or was cut off for a while. Every mode of a ringdown was then withheld, although each plainly decayed.

**Cause.** After a gap, an area's word that it had not seen a calm grid withheld every mode. An area that had just started said so, and so did one that still saw the last ringdown's tail.
Also, a ringdown whose onset nobody saw has no known origin, and so was remembered as a tone at the next fault.

**Fix.** An area now names only swings that it had called sustained or growing, and these withhold only the modes within 0.1 Hz. A reading over 3%, or beside other modes that ring, makes no swing suspect.

The scenario `default` was solved on 15 grids of 10 areas, each with another start, and with six cuts of 15 or 30 s.

| | Withheld as `near_forced_tone`: no cut; cuts | Published: no cut; cuts |
|---|---|---|
| 0.5.0 | 0; 0 | 2,257; 10,893 |
| With the bug | 152; 1,853 | 1,931; 7,809 |
| Now | 0; 0 | 2,130; 10,266 |

**Test.** `tests/estimator/detection/test_tone_history.py`: a cluster that starts in a ringdown, a tone at another frequency, and a ringdown whose onset was missed.

**Cost.** A tone that no area watched before the fault is unknown again, as in 0.5.0 and as in a recording that opens on a ringdown.
