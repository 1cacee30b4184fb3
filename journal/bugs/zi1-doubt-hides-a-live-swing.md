# ZI1: a raised change bit hides a live swing

**Found by** the model that tested the fixes to the inputs before 0.8.0. It was never released.

**How it showed.** A `udp-listen` PMU raised its change bit for a minute, with no real change. A swing of 60 MW had its emergency 17 s later than before, and records said `quiet` during it.

**Cause.** [JS25's second trial](js25-hidden-configuration.md) doubted that station's scales in live windows too.

**Fix.** That trial was undone, so JS25 is as it was. There is no test of its own.
