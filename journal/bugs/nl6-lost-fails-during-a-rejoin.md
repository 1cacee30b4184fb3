# NL6: `ledger lost` fails if a machine dies during a rejoin

**Found by** a model that tested the ledger from outside, on b56f6088.

**How it showed.** Of three members, one was a learner when a second one's machine died. The third had every record. `ledger lost` failed after 60 s, and nothing was recorded until a machine with an empty disk took the dead one's place.

**Cause.** The start gate knew that the third was [the last voter](../start-gate.md), but let a member start alone only when every keeper had answered.

**Fix.** The last voter needs no answer from a member that was declared lost. Its proof allows one bad disk, and uses nothing on it. A recovery that accepts a loss still needs every keeper.

**Tests.** `test_a_member_that_was_declared_lost_counts_*` in `tests/ledger/test_gate.py`. It replaces an assertion that demanded the refusal. The gate's model now also declares its bad disk lost, and checks that the member which starts alone has every acknowledged entry. The first case passes.

**Cost.** None.
