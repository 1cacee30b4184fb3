# NH5: ringdowns that a central fit answers get no figure

**Found by** the model that scored generators on which the product was never tuned.

**How it shows.** On a nonlinear grid, 148 of 262 modes were answered, where a central fit that is told who lies answered 225. Growing modes and close pairs lost most.

**Cause.** One cause is known. A very wide swing speeds up as it shrinks, which one pole cannot follow. Its reading then looks like a burst's or a fading tone's, and is withheld. Growing modes and close pairs were not studied.

**It is open.** On 32 new grids of two regions, the main mode has a right figure in 386 of 448 windows. [A fitting to severe faults](../fourth-fitting.md) raised that to 407, but is not shipped. The generator that found this was not run again. A pole whose frequency follows its size, in the areas' fit, is untried.

**Test.** `test_nh5_*` in `tests/known/test_ringdowns.py` is expected to fail.
