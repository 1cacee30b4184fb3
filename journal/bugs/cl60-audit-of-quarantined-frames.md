# CL60: `audit` called sound records different after a restart under a raised change bit

**Found by** the fifth model that tested the clients and connectors.

**How it showed.** Eight `udp-listen` areas with raised change bits were stopped. For the seven windows before the stop, `audit` said that their samples were too few to fit, and printed `DIFFERS`.
Its last line did say that the comparison proves nothing.

**Cause.** Since [CL6's fix](cl6-second-change-is-missed.md), an area that stops quarantines the frames that no configuration has confirmed. The windows had used them. `audit` did not name that cause, and printed its verdict whether or not it was conclusive.

**Fix.** It names the quarantine, and an inconclusive comparison says `cannot be judged`.

**Test.** `test_cl60_*` in `tests/archive/test_audit.py`.

**Cost.** None. Those windows still cannot be audited, as the stores do not know how their last frames were read.
