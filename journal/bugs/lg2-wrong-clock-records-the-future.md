# LG2: on one server, 2 s of a wrong clock recorded the future

**Found by** the review of the ledger's and the coordinators' code, a model.

**How it showed.** The server's clock went an hour ahead for 2 s, while the samples' timestamps stayed right. The leader recorded 1,800 refusals for windows that had
not happened, and no real window could be recorded for that hour.

**Cause.** Cluster time was the median of five votes, and on one server four of them are one clock. A step was believed at once.

**Fix.** `protocol/clock.py` lets the vote only propose a time. A coordinator leads once the samples of more than f areas have reached that time, or a peer has a
confirmed one. The time then runs on the monotonic clock, and follows a step only after 5 s and with the samples. Areas now report their streams' time even when they cannot
use the frames. After a step a coordinator starts afresh, as its waits were by the old time. `docs/architecture.md` has the rules and the table of cases.

**Test.** `tests/protocol/test_clocks.py`.

**Tried.** Letting samples be only 10 s late. Streams that were 12 s late then got no records at all, although refits can answer for them. The limit is 30 s.

**Rejected.** Going by the samples where they are earlier: a stream that is 40 s late would then give estimates that pass for current. Going by the machines when no
samples come: after a power cut the server is up before its concentrator, which is just when its clock is likeliest to be wrong.

**Cost.** After all coordinators restart, the first record waits for the areas' next report, which is up to 2 s. With no samples it waits 10 s. A cluster whose coordinators were all stopped for
over 30 s, and which has no samples, records nothing until they come. Its clients get `overdue` in place of `too_few_areas`, and the gap is filled later ([TM4](tm4-few-areas-after-a-restart.md) narrows that).
`Beat` and `CoordinatorStatus` have new optional fields.

**What no fix can reach.** Sensors that share the wrong clock confirm it. A new ledger with no samples has only the machines' word. A start with the clock less than 30 s ahead
looks like a late stream, so windows are refused that much early, and refitted when their samples come.
