# PC7: swings during a cut of over 57 s reach no record

**Found by** the model that checked clients' requests against every promise.

**How it showed.** The swings of an area that is cut off for over 57 s reach no record, which may say `quiet`.

**Cause.** `protocol/heard.py` and `protocol/revisions.py` forgot a window after 60 s, although the area still had its reports.

**Fix.** Late swings revise a window for 10 minutes, as they already reached the records of an outage. After 60 s a coordinator keeps only the reports that have a swing, so an early and a late witness can still confirm one another.
A fifth turn comes at 596.9 s. The seventh version is kept for it, so liars that use every turn only delay a swing. Recent windows are revised first. A new leader reads old windows
from the ledger only where it has such reports, 30 s at a time, and never from the stores.

**Tests.** The last four in `tests/protocol/test_outages.py`, with a failover, a restart, a leader that stays deaf, and liars.

**Rejected.** An eighth version, as seven are promised. Reading all 10 minutes at each failover, which would hold up the next window.

**Cost.** During a long swing, a coordinator holds 10 minutes of reports in place of one. If a window has had two refits and liars have used three turns, a swing that comes after 12.9 s waits for the last turn.

**Still open.** A swing that is reported over 11 minutes late reaches no record, nor does one beyond an area's last 180 reports. Older records may be sealed, and those cannot be revised. The samples are in the stores.
The list of events takes no revision that is over 90 s late, since its events are final by then. `tests/known/test_coordination.py` shows the first of these.
