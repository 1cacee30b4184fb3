# OP42: `replay` refuses samples that two stores can give

**Found by** the second model that tested the operator's tools.

**How it showed.** One of three stores took no writes, and another was down. `replay` exited with 1 for any span, while the API served it. That repeated twice.

**Cause.** The command asks for the acknowledged ranges, only for its progress bar and one message. Showing a range can take a write to the stores, and that error ended the command.

**Fix.** It goes on without the ranges. The replay itself still checks that it is whole. The tester's script now passes.

**Test.** `test_op42_*` in `tests/archive/test_export.py`.

**Cost.** None.
