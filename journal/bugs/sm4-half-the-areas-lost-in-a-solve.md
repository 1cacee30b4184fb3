# SM4: a solve that loses half of its areas waits for the last call

**Found** [on separate machines](../separate-machines.md#the-fleet-in-two-centres), in two of four losses of a centre during a solve. The record came 2.8 s after the window's end, with no rounds. It was right, and within the deadline.

**Cause.** A round never closes on the replies of half of the areas or fewer, since a leader that hears so few should give way. All of a solve's targets go to the half of a pair whose report stood.
So if a centre goes silent between its reports and its replies, its standbys cannot help. The leader waits until `LAST_CALL_S`, and publishes what the votes certify.

**Open.** No fix was tried. A leader that still hears the standbys of the missing areas could conclude from the votes at once, or begin again with their reports.
