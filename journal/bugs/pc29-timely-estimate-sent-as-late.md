# PC29: after a step of its clock, a gateway sends a timely estimate as late

**Found by** the model that tested the clients and connectors.

**How it showed.** Within a second of a step of their gateway's machine clock, resuming clients got estimates of 2.2 and 3.1 s as `late`.

**Cause.** A step looks like a suspend until the coordinators have been heard. The live path waited for that verdict, but a client that was catching up did not.

**Fix.** Both paths wait in `Feed.wait_for_the_clock`. They wait only for an estimate that is still timely, so a long history is not held up.

**Test.** `test_pc29_*` in `tests/gateway/test_wrong_clocks.py`. The runs that showed it met it by chance, and were not repeated.

**Cost.** Such a client waits up to 1.2 s, which can take an estimate past its deadline. If no coordinator is heard by then, the estimate is still sent as `late`, since the machine may have slept.
