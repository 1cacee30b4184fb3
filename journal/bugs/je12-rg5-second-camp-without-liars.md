# JE12 and RG5: a window with no liar is refused as `second_camp`

**Found by** the model that read the journal and the manual for flaws that the known issues left out (JE12), and the model that checked clients' requests (RG5).

**How it showed.** The first window of 2 of 24 ringdowns with close modes was refused so. So was one that ended 12 s after a mode's damping had recovered.

**Cause.** Honest areas that blur two modes can form two groups of votes, which `with_dissent` takes for camps. One such mode refuses the whole window.

**Fix.** It is open. A divided first reading could withhold only its own mode, as `witnesses_disagree`.

**Test.** `test_je12_*` in `tests/known/test_damping.py` is expected to fail.
