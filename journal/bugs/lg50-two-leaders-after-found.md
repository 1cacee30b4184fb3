# LG50: after `ledger found`, two coordinators led in one epoch

**Found by** the model that tested the operator's tools.

**How it showed.** Every ledger disk was lost while the coordinators ran on, and the operator founded a new ledger. `status --wait` then said "2 coordinators lead" for good.
When the real leader's machine was killed, the other never took over, and no record was made.

**Cause.** A new ledger counts its epochs from 1. A standby claimed until it reached the epoch that it remembered, and the old leader took that head for its own, without looking at the leader's name.
Each of its appends was refused, and it never claimed again.

**Fix.** A leader gives up its term when the ledger shows an earlier epoch, or its own epoch under another's name (`Term.has_lost_its_ledger`). It then claims like any standby.

**Test.** `test_lg50_*` in `tests/protocol/test_after_a_loss.py`, after none to three failovers.

**Cost.** None was seen.
