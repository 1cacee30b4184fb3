# SI4: a gateway that started with its clock ahead marked a prompt estimate late, unannounced

**It is fixed.** It broke P3's labels on the safe side. No record was lost.

**Found by** seed 6002 of [the simulation](../simulation.md).

**How it showed.** A gateway's machine came back from a power cut with its clock 30 s ahead. A client connected 1.5 s later, and got an estimate that was 3.3 s old as `late`, with no `overdue` before it.

**Cause.** By its wrong clock, the gateway had noted the newest recorded window as overdue. Such a window stays late ([PC33](pc33-overdue-then-record-after-a-jump.md)), since a client may have been told so. A new client was told only of a window that is overdue by the corrected time.

**Fix.** A new client that will get that window's record is first told `overdue` for it, as the gateway's lookups also say. So that one estimate is still not shown as current there, but no stream calls an estimate late without having said why.

**Not chosen.** Forgetting the call if no client had heard it would show the estimate as current. But a gateway nearly always has some client, so that would seldom apply.

**Its expected failure could pass by chance,** as only one of its five seeds showed the bug. It is an ordinary test now, and a second one needs no luck.

**Tests.** `test_a_window_that_was_called_overdue_early_is_named_to_a_new_client_first` in `tests/gateway/test_wrong_clocks.py`, and `test_a_client_that_connects_after_a_doubt_*` in `tests/simulation/test_seeds.py`.
