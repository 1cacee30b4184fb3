# NR4: a first estimate certifies a mode between two true ones

**Found by** the model that checked clients' requests against the promises.

**How it showed.** Seven seconds after a fault, and beside a tone of 8 mHz, a record had 8.8% at 0.570 Hz. The true modes were at 0.448 and 0.621 Hz, with about 6.3%. The next window had both.

**Cause.** A span of 6 s cannot part modes that are under 0.17 Hz apart. Eleven of 36 areas fitted the two as one, and agreed closely enough for a certificate. The coordinator had read both modes in the ringdown 36 s before, but had forgotten them.

**Fix.** It now remembers the modes that it has read sharply, for five minutes after a disturbance. The next ringdown's first two estimates are withheld if they lie between two of those, and at neither. A mode is answerable only after 12 s, so this costs no answer.

**What remains** is [PC13](pc13-modes-blend.md). After a longer calm there is nothing to compare with. About 4 first estimates in 1,000 then mislead, and [no sign of the votes picks them out](../fourth-fitting.md#blends).

**Test.** `test_nr4_*` in `tests/estimator/certify/test_blends.py`. The rule was tried on real samples only in the original case.
