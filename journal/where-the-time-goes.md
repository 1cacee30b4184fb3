# Where the time goes

## The questions

One machine of 32 cores cannot hold 1,000 areas at the manual's 12 to a core, and it has no network. So these need separate machines.

1. With 1,000 areas and 1,000 clients, where does a window's delay go, and how far is it from the least that the hardware allows?
2. What gives way first with more areas, more clients, long links, uneven areas, or the loss of the leader's machine?

The smallest cluster for the first has 84 cores for the areas. The services, the stores, the sensors and the clients each need machines of their own, or their work would be counted as the areas'.
