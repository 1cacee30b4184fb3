# SL2: a lying half borrows its partner's share

**Found by** the model that fixed the stores, when it made a weakened test strict again. The model that tested the fixes had noticed the weakening.

**How it showed.** On a disk of 300 kB, each half had a share of 86 kB. The liar took 240 kB, which left its partner 60 kB.

**Cause.** Lending, which came with the fix of JS21 and was never released, kept room for each half by its measured rate. A half that stores only echoes has next to none, until the other lies.

**Fix.** A half that borrows leaves its partner's whole share.

**Test.** `test_a_lying_half_uses_up_only_its_own_room` in `tests/archive/test_pairs.py`. Release 0.7.0's version cannot pass with lending: it has shares of 20 kB on a disk of gigabytes, and expects a refusal while that is empty.

**Cost.** A large area with a standby can borrow one share less.
