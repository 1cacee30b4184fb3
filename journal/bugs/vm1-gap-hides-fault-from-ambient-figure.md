# VM1: a gap hides a fault from the ambient figure

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** A fault left a mode of 10% with 2%, and all areas lost 2 to 5 s of samples with it. For 36 s, 10.4% was still certified, and dated 10 s after the fault, on 3 of 3 seeds. It is another form of JE46.

**Cause.** By the code, `struck_pieces` sees only a jump in the errors of prediction. The gap hides the blow, and the ringing after it is predictable.

**Fix.** It is open. A gap, or a jump in the trace's power, could count as a blow.

**Test.** `test_vm1_*` in `tests/known/test_ambient_changes.py` is expected to fail.
