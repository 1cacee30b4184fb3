# BK7: after a power cut in a promoted centre, four sound disks do not start

**Found by** the model that tested changes, backup, restore and upgrade in 0.7.0.

**How it showed.** All four keepers waited, and advised steps that lose records.

**Cause.** The gate asked for three logs of the latest generation, which had only two voters.

**Fix.** Two logs start if they are [all the voters](../start-gate.md#generations).

**Test.** `test_bk7_*` in `tests/ledger/test_centres.py` and `test_generations.py`. The seeded model in `test_gate_model.py` runs the new rule too.

**Cost.** None.
