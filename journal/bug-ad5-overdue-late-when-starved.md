# AD5: a starved gateway says `overdue` after more than 4 s

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** On a starved machine, both gateways said `overdue` only after 4.39 s. A gateway that shares a core with eight busy processes of higher priority said it up to 13 s after the window's end.

**Cause.** The gateway has only a fraction of a second to spare, and needs the processor to speak.

**Open.** No fix has been tried. A process that gets no processor time cannot keep any deadline, but a higher priority might protect it. Three stalls at high load (AD7) are unexplained, and no test shows them.

**Test.** `test_ad5_*` in `tests/known/test_admitted_up.py`, which is expected to fail.
