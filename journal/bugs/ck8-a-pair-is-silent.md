# CK8: an area with a standby could be silent for a window

**Found by** [the drill of two centres](../centres.md), and by [the check of continuity](../check-of-continuity.md).

**How it showed.** A pair with a sound half was under `silent` in a window's first version, as a cut healed or machines restarted in turn. One rolling restart had that in 1 of 75 windows. No sample was lost.
In one drill with no witness, such a window also lacked that pair's swing of 5 mHz.

**The search.** The first guess was that a resting standby which is called after the close never reports. It does. Then 320 random cuts and restarts in the simulation showed nothing,
because a simulated process links to all its peers at one instant, and its cuts lose messages that TCP would only hold up. Real links come back one at a time, over a second or more.
Reading the code for what a *new link* lacks gave five causes, and each then failed in the simulation. The runs kept too little to say which of them each had met.

| Cause | Fix |
|---|---|
| A coordinator took a standby on a new link to be on duty, and so never called it. The standby rested, as the other two let it. | Every new link is told its duty. |
| A report that a cut had held up marked its area as slow, and a slow area's standby is called late. | A pair is slow only if *neither* half reported in time. |
| A half that had said nothing yet on its link was not waited for. | It is. |
| A report that was made a moment before its link opened was never sent on it. | An area repeats its last report on a new link. This helps areas with no standby too. |
| A coordinator that had just restarted, or come back from a cut, could take the lead while up to f areas had yet to dial it. | One that hears fewer areas than a peer lets that peer try first, by 0.1 s. |

**What remains by design.** An area that is over 0.1 s slower than all but f of the others is silent in the first version, whether it has a standby or not. A revision adds its swings.

**Test.** `test_ck8_*` in `tests/protocol/test_pairs.py`, one for each cause.
