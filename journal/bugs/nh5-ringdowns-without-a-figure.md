# NH5: ringdowns that a central fit answers get no figure

**Found by** the model that scored generators on which the product was never tuned.

**How it shows.** On a nonlinear grid, 148 of 262 modes were answered, where a central fit that is told who lies answered 225. Growing modes and close pairs lost most.

**Cause.** One cause is known. A very wide swing speeds up as it shrinks, which one pole cannot follow. Its reading then looks like a burst's or a fading tone's, and is withheld. Growing modes and close pairs were not studied.

**It is open.** The error model is now [fitted to severe faults too](../fourth-fitting.md). On 32 new grids of two regions, the main mode has a right figure in 407 of 448 windows, where it had 386. The generator that found this was not run again. A pole whose frequency follows its size, in the areas' fit, is untried.

**Test.** `test_nh5_*` in `tests/known/test_ringdowns.py` is expected to fail.
