# CL9: a resumed `watch` gave old estimates as current

**Found by** the model that tested the clients and connectors.

**How it showed.** `watch --after` gave 16 estimates of up to 39 s old with no mark.

**Cause.** `follow` removed the gateway's `late` from every window that ended before the client started, on the view that the caller had asked for history.

**Fix.** It goes by age alone, and that exemption is deleted. Records that cannot be `Late` carry `is_current`.

**Test.** `test_a_resumed_follow_gives_nothing_old_as_current` in `tests/gateway/test_current.py`. An older test asserted the exemption, and now asserts the labels.

**Cost.** A program that reads history through `follow` or `watch --json --after` must take old estimates out of `Late`. The changelog has the step.
