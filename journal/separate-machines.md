# On separate machines

## The questions

One machine has answered what it can. Its drills cut links with no delay, its killed processes keep what they had not synced, and its 32 cores are too few for 1,000 areas.
Two questions are left that only separate machines can answer.

1. **Does the fleet lose nothing when a centre is lost at peak load?** That is 5,000 real PMUs in 40 areas with standbys, in two centres and a witness with real delays between them.
   A centre goes silent during a ringdown, and loses all that it had not synced. It returns, both copies are made again, and then the other centre is lost.
   The smallest cluster is the manual's five machines, with further ones for the sensors and the recorder, which must outlive both centres.
2. **What is the p99 delay of 1,000 areas across three sites,** with today's leader, relays and turns? Only release 0.5.0 [was timed so](cost-and-delay.md#on-separate-machines), on 54 windows.
   The manual asks for a core to 12 areas, so the areas alone need 84 cores.
