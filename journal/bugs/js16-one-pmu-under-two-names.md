# JS16: one PMU under two names of its host counts as two witnesses

**Found by** the model that read the journal and the manual for flaws that the known issues left out.

**How it showed.** Two areas listed one false PMU under two names of its host. With f of 1, it raised a confirmed emergency.

**Cause.** `cluster/description.py` compares hosts as text, and no node compares stations across areas.

**Fix.** It is open. Hosts could be compared by their addresses, or areas could report which devices they read.

**Test.** `test_js16_*` in `tests/known/test_damping.py` is expected to fail.

**Considered.** Looking the names up in `init` would not end it. The operator's machine may not know them, and one private address can be two devices in two substations' networks.
