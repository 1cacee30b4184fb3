# GW5: a gateway with a wrong clock served old estimates as current

**Found by** the review of the gateway's code, and by the check of clients' requests (PC1). Both are models. AD3 is the same bug.

**How it showed.** A gateway started with its clock behind while no coordinator ran. `latest` and `/healthz` gave 200 for an estimate that was ten minutes old. With a clock ahead,
its first `: time` was wrong, and `overdue` named future windows.

**Cause.** It used its wall clock until a coordinator reported, and nothing knew that this time was unproven.

**Fix.** `ClusterClock.is_known` is false until a coordinator with a confirmed time, or a new record, has been heard. Until then `Feed.doubt` makes every interface say
`time_in_doubt`. A coordinator sends its status as soon as a gateway links, and the gateway waits up to 4 s for that before it listens. Clients still need their word within
4 s, so `overdue` goes by a guess meanwhile, in which the stores' clocks outvote the gateway's own.

**Tried.** Waiting only 0.5 s. After a power cut from which two of three machines came back 10 minutes ahead, a gateway gave the wrong time for 0.2 s, until the samples had come.

**Test.** `tests/gateway/test_wrong_clocks.py`.

**Cost.** A gateway that starts while no coordinator runs listens 4 s later. The `overdue` body has a new reason, and a new field `problem`. If every machine that the gateway
hears has the wrong clock, `overdue` names the wrong windows, but nothing is current.
