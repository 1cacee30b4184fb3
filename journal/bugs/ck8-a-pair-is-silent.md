# CK8: an area with a standby can be silent for a window

**Found by** [the drill of two centres](../centres.md), and by [the check of continuity](../check-of-continuity.md).

**How it shows.** A pair with a sound half is under `silent` in a window's first version, as a cut heals or machines restart in turn. One rolling restart had that in 1 of 75 windows. No sample is lost.
In one drill with no witness, such a window also lacked that pair's swing of 5 mHz, which failed P6 as the drill then judged it. Both drills passed later, on cores of their own.

**Cause.** It has not been traced. On full cores, areas with no standby and no fault are silent too, in 11 of 93 windows of one run. So the half may only have been slow.

**To try next.** Note when each half is called, and when its report arrives. A resting standby that is called after the window has closed may never report it.

**Test.** It has none yet.
