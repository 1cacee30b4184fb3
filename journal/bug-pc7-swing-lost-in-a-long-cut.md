# PC7: swings during a cut of over 57 s reach no record

**Found by** the model that checked clients' requests against every promise.

**How it showed.** The swings of an area that is cut off for over 57 s reach no record, which may say `quiet`.

**Cause.** `protocol/heard.py` and `protocol/revisions.py` forgot a window after 60 s, although the area still had its reports.

**Fix.** Late swings revise a window for 10 minutes, as they already reached the records of an outage. After 60 s a coordinator keeps only the reports that have a swing, so an early and a late witness can still confirm one another.
A fifth turn comes at 596.9 s. The seventh version is kept for it, so liars that use every turn only delay a swing. Recent windows are revised first. A new leader reads old windows
from the ledger only where it has such reports, 30 s at a time, and never from the stores.

At first the list of events took no revision that was over 90 s late, as its events were final by then. The tracker now keeps a swing for 690 s after its end, and adds
a late revision's new notices to its totals. Revisions come in any order, so it joins two parts of one swing where they meet, and a swing that is confirmed late takes the place of the unconfirmed one.

**Tests.** `tests/events/test_late_revisions.py`, which compares with the same swing on time. The last four in `tests/protocol/test_outages.py`, with a failover, a restart, a leader that stays deaf, and liars.

**Measured.** On real nodes, ten of 24 areas swung for 30 s of a cut of 150 s. Afterwards the gateway listed one confirmed event of 30 s and 80 mHz.

**Rejected.** An eighth version, as seven are promised. Reading all 10 minutes at each failover, which would hold up the next window.
Raising the tracker's 90 s: it counts all of a swing's kept sightings again for each revision, and liars set their number.

**Cost.** During a long swing, a coordinator holds 10 minutes of reports in place of one. If a window has had two refits and liars have used three turns, a swing that comes after 12.9 s waits for the last turn.
An event is final 10 minutes later than it was. Until then, a gateway must ask the ledger for its head before it lists that span. With 300 made-up notices in each window, and five late revisions
of 100 more, a tracker spends 0.14 s a window on those revisions, and its checkpoint grows from 2.1 to 2.9 MB.

**Still open.** A swing that is reported over 11 minutes late reaches no record, nor does one beyond an area's last 180 reports. Older records may be sealed, and those cannot be revised. The samples are in the stores.
`tests/known/test_coordination.py` shows the first of these.
