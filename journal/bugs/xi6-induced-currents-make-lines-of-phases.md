# XI6: induced currents make lines of phases

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A line carried 15 A, in step on all phases, for 45 s of 80, and then 300 MW. It became three terminals, and a pure swing of 40 MW gained 35 Mvar. Release 0.7.0 read it rightly. Phases of 30, 42 and 30 MW with the third reversed also became three lines.

**Cause.** `settled_by` in `phasor/codec/trios.py` counts frames, so a faint current outvotes a full load that is 120° apart.

**Fix.** Each frame counts by the square of its largest current, up to 100 A, so a fault counts no more than a load. Currents of unlike size that are each within 10° of 60° or 120° apart may have a reversed phase, and are left to their names. A live stream is unchanged: it changes its verdict after five looks at the load.

**Tests.** `test_xi6_`, and a row of `test_ou5_js17_`, in `tests/phasor/codec/test_trios.py`.
