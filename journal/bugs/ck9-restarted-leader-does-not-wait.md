# CK9: a leader that has just restarted did not wait for a slower area

**Found by** `test_only_the_coordinators_restart_when_areas_come_and_go`, in one run of two. Its ledger showed a healthy area under `silent`, in a window that was decided 5 ms after its end.

**Cause.** A leader waits only for live areas, and a link made its area live only if the coordinator knew the time. After a restart of 0.1 s, areas link before a peer has told the time.
So the first window closed without the areas that were a little slower.

**Fix.** Those areas become live as soon as the time is known. The simulated cluster had hidden this, as its areas take longer to link again.
It may also explain the rolling restart in [CK8](ck8-a-pair-is-silent.md), but not the cuts.

**Test.** `test_ck9_*` in `tests/protocol/test_starts_and_waits.py`.
