# PK2: the unit for a single node lacked two of the machine unit's settings

**Found by** the model that tried the units under systemd, by reading them. It was not seen in a run.

**Cause.** `swingwatch@.service` had neither `OOMPolicy=continue` nor `TasksMax=infinity`. By systemd's default, a node that runs out of memory takes its supervisor with it, and so the connections that keep an area's frames.

**Fix.** It has both.

**Test.** `tests/cluster/test_service.py` holds the two units to the same settings.
