# PC33: after a jump of its clock, a gateway said `overdue` and then sent that window as `record`

**Found by** the third model that tested the core.

**How it showed.** A client resumed within a second of the jump. It was told `time_in_doubt` for a window, and then got its estimate, under 4 s old, without the mark `late`.

**Cause.** The window that a doubt names was not noted as overdue.

**Fix.** It is, so its estimate is late from then on.

**Test.** `test_pc33_*` in `tests/gateway/test_wrong_clocks.py`.

**Cost.** After a doubt, the newest estimate may not be current until the next one comes.
