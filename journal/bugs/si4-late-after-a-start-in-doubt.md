# SI4: a gateway that started with its clock ahead marks a prompt estimate late

**It is open.** It breaks P3's labels on the safe side: one estimate that was on time is not shown as current. No record is lost.

**Found by** seed 6002 of [the simulation](../simulation.md).

**How it showed.** A gateway's machine came back from a power cut with its clock 30 s ahead. A client connected 1.5 s later, and got an estimate that was 3.3 s old as `late`, with no `overdue` before it.

**Likely cause.** While it doubts its time, `Feed.overdue` notes the newest recorded window as called overdue, even if no client hears that. A client that connects once the doubt is over is not told. This was read in the code, and not traced.

**Test.** `test_a_client_that_connects_after_a_doubt_gets_a_prompt_estimate_as_current` in `tests/simulation/test_seeds.py`.
