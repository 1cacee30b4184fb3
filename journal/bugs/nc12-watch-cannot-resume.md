# NC12: after a restore, `watch` could not resume

**Found by** a model that tested the clients. The bare sequence got 409, and the id with its hash was refused as no number.

**Cause.** `watch` and `follow` took only a sequence, and gave out no id.

**Fix.** Both take an id. `Published` has `id`, and `watch` prints it as it stops, if it is more than the sequence.

**Test.** `test_nc12_*` in `tests/gateway/test_resuming_after_a_loss.py`.
