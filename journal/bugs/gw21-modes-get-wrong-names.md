# GW21: modes get the wrong name and number

**Found by** the model that reviewed the gateway's code.

**How it shows.** Exports can give a mode the name of a band that it drifted into later, and a steady mode a new number.

**Cause.** `gateway/identity.py` names a track by its newest frequency, and forgets the one that moved longest ago.

**Fix.** A reading is named by its own frequency, as its thresholds and its C37.118 station are. A mode that is still seen gets a new fix once it is in the older half of the table and a new mode has come since its last, so the mode that is forgotten is one that has not been seen. The same mistake was in the numbers: a mode first seen later could take the old readings of its neighbour, and now takes only what the others leave.

Renewing every mode in the older half was rejected, because over 16 steady modes would then renew each other for ever.

**Test.** `tests/gateway/test_identity.py`.

**Cost.** At most one more entry in the alarm log for each steady mode and each new one, and only with over 16 modes known. The entries are ordinary fixes, which 0.5.0 reads. The name of a mode on a band's edge changes with each reading that crosses it, in the metrics too.
