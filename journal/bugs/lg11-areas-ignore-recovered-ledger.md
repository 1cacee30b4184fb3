# LG11: areas ignore the epochs of a recovered ledger

**Found by** the model that reviewed the ledger's code.

**How it showed.** After `ledger recover`, the ambient series can stop until the areas are restarted.

**Cause.** `Area.received` dropped messages below the newest epoch that it had seen, which never fell.

**Fix.** An area forgets the epoch on each new link. A recovery restarts the coordinators, so all links are new after it.

**Test.** `test_areas_answer_the_coordinators_of_a_recovered_ledger` in `tests/protocol/test_starts_and_waits.py`.

**Cost.** After a new link, an area may answer a deposed leader until it hears the new one. The ledger still refuses that leader's appends.
