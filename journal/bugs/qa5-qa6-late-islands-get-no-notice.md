# QA5 and QA6: an island that is reported late gets no notice

**Both are open.** The records name the island's areas as silent.

**Found by** a model that tested the core on a real cluster.

**How they show.** Three of seven areas ran 200 mHz above the rest. With their streams 4 to 6 s late, no window had a `split` notice (QA5). An island that came and went while its areas were cut off from the coordinators left no notice either (QA6).

**Cause.** An area sends a second look, or keeps a report until its receipt, only if it has a swing. An island shows only beside the other areas' frequencies, so an area cannot tell that its report matters. A revision also looks for islands in first reports alone.

**To try next.** Let an area owe the mean frequencies of every window that the leader lacked, and keep the main part's frequency in the record to compare them with. Nothing has been tried.

**Tests.** `tests/known/test_late_islands.py`. That of QA5 checks only the area's half.
