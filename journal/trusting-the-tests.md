# Making the tests' verdict one that can be trusted

## The problem

Three tests failed in one run of a commit that had passed twice. A review also named twenty tests that could fail by chance, and two marks of open bugs that could not fail at all.

## The three failures

**The random runs of ranges** failed on two seeds at once. There were two causes.

- The test counted a store's copies and then stopped it, and the store could take a batch in between. It now counts as the disk closes.
- With that mended, 294 runs passed. But one run of 120 failed under stalls, with a port that was in use. We first suspected two tests with one address, but those are reserved. The cause was in the product: asyncio goes on listening if `create_server` is cancelled in its last step. A store that was stopped as it started kept its port, with its disk closed. `serve` now closes it. A real node's process ends then, so only tests could see this.

**A package gave another peak than the cluster,** 42.3 mHz for 43.7. We expected a window with missing samples, but every window's size was the same in both. Analysing one package with its first 0 to 24 s left out gave peaks of 42.2 to 43.9, and the very figure of the failure.

A tone's peak leaves out what no area had yet warned of. When an area warns depends on the ambient level that it has learnt, and so on when it started, which load changes. No package holds that history, and the manual says so. The test now compares the size in every steady window, and the peaks wherever the warnings are the same. It passed on all 240 pairs of 16 such starts.

Making the peak independent of the warnings was not built. It would count a ringdown that comes just before a tone into that tone's size.

## A further failure, on a busy machine

A test of a liar's slow batches failed once, and the cause was in the product. The limit on a batch's time raises an error from a signal, once. It happened to meet a finalizer, where Python drops errors, so that batch was read with no limit. The error is now raised again until the work ends.

**A store never trimmed what had expired,** in about one run of ten under load. We guessed at a race between a replay and a trim, and then at the position of the samples in their slot. Neither was the cause. The area told the stores of its streams' ranges just after the rig's clock had jumped two days. The stores took that for a backlog and kept it, as they should. The rig now stops the areas before the jump. In 30 runs, 2 failed before and none after.

**A search for lies found an error in the log.** A request to the ledger that had not begun when its connections closed failed, and nobody read its result. The product now reads it.

**A member that was far behind kept its identity.** The test turns off the restart of a hung etcd, but it raised only one of the three limits. Under load another restarted the paused etcd in place. Waiting for the first quorum removed one, and 1 run of 8 still failed. The test now excuses the member from all three.

**The scrub's pause was 43 ms short.** The pause allows for time that has passed, which included the test's own. The test now fixes that allowance.

**One test still fails on a busy machine.** `test_forty_areas_that_keep_to_their_limits_cannot_keep_a_store_busy` allows 42 ms of processor time. Beside other work it took 24 to 42 ms in seven runs, and b56f6088 took 37 to 49 ms in three. The first search alone takes about 15 ms. The limit stands, so that search has to become cheaper.

## The free disk

Seven tests failed with under 8 GiB free. Every test, and every program that a test starts, now sees its disk as half of 200 GiB (`tests/support/roomy`). A disk that a test mounts stays as it is.

## Stalls

The seven, and the eight others that run in one process, ran 20 times each with 7 GiB free and a stall of 0.25 s after every 50 ms of work. The only failure was the port above. So they were not moved to virtual time. The tests that start whole clusters were not run with stalls.

## Marks that could not fail

The mark for live tests accepted any error and any success, and that for estimators any success. Fourteen such cases were passing.

There is now one mark, and it is strict. A wait for the rig that gives up does not count as the bug. Three of the fourteen were second tests of bugs that another test shows, and are now plain tests. For the others we tried further seeds.

| Bug | Seeds tried | That showed it |
|---|---|---|
| JE38 | 5 | 3 |
| XM4 | 6 | 3 |
| VM3 | 8 | 3 |
| UW2 | 28 | 1 |
| VM4 | 36 | 1 |
| JE12 | 71 | 1 |
| JE20 | 100 | 1 |
| JE6 | 1,107 | 1 |
| DY5 | 24 | 0 |
| ES24 | 193 | 0 |
| AD18 | 279 | 0 |

The search stopped at three, at one for JE6, or when its time was up. Each old seed stays, as a case that must pass. A strict mark can fail on a processor whose rounding hides its bug. We prefer that to a mark that says nothing.

## Ending whole kinds of chance failure

The next whole run failed too, with a read timeout. `/v1/associations` waits up to 5 s for a process that must first import pandas, and the rig's client gave up after the same 5 s. Nothing had hung. Single cases were not going to end this, so we made the machine worse on purpose, in four ways:

- We stopped each test process and its children at random, for up to 3 s.
- We ran the tests' clocks two to three times as fast, which makes all work seem that much slower.
- We delayed a tenth of the jobs of threads by up to 150 ms.
- We moved the time of day to the edges of the ten-minute periods.

We also noted how much of its limit each wait had used. The cores had four to seven runnable tasks each.

| Kind | What ends it |
|---|---|
| A stall runs out every timer of the nodes in the test's own process | Their clocks leave out stalls (`tests/support/stalls.py`), and so do the kernel's stamps on packets. Blocking calls and work still count. |
| A full collection of garbage goes through all the collected tests | They are frozen after collection. |
| One test's syncs hold up another's | `.ci/run` keeps the tests' files in memory, where 20 GiB are free. No test could tell whether a sync reached a real disk. |
| Programs start slowly | One patience of 150 s for all such waits. Starts had taken up to 76 s. |
| Another connection takes a sensor's port | The ports now come from the reserved range, like all others. |
| Two runs on one machine serve the same old folder, whose addresses are fixed | Their lock no longer depends on `TMPDIR`. |

We expected stalls to break dozens of tests. They broke 1 of 4,233 quick ones before the change, since a stall seldom meets the few milliseconds that matter. Fast clocks found more: a replay before the stores had caught up, a resend after 0.3 s in a count of copies, a backup with one segment where two were needed, and [a fault of the product](bugs/cq1-full-ledger-waits-for-its-leaders-file.md). After the change, 555 slow tests of the ledger, the archive, the gateway and the links passed under stalls.

**The patience within one process stays at 30 s, and at 60 s for the ledger.** The product has many timers of a minute, and some tests show only by that patience that nothing waits for one.

### Checks that were replaced

| Test | Before | Now |
|---|---|---|
| Each test with an event loop | Limits in real time | The same limits, less the time for which no thread of the process ran. A call into C that keeps the interpreter's lock counts as 25 ms at most. |
| Each request of the gateway's rig | 5 s of silence, and 90 s for three routes | Still 5 s for `get` from a gateway that has lost the ledger. Otherwise 30 s, and 150 s for the four routes that wait for another process. |
| Waits for a program to start, restart or take new settings, and `wait_until` | 5 to 120 s | 150 s. The waits for a quorum, for a centre's takeover and for a revision keep their limits. |
| `Utility.versions` | One `status` | The first `status` that every node answers |
| `test_a_gateway_shows_no_record_that_only_one_centre_and_the_witness_have` | Two of the keeper's four reasons to restart a paused member were put off | The member is excused from all four |
| `archive/test_long_links.py` | A batch is sent again after 0.3 s | After 5 s, as in the product |

### What a stall can still break

A real cluster that is stopped for 0.5 to 2.5 s does miss a deadline. With such a stall every 20 s, 2 of 107 tests of real programs failed for that reason, and with shorter ones the short drill did. They check that no area is silent, or that each window has a word within 4 s. That limit is their subject, so it stands. All 85 tests of whole clusters that ran on overloaded cores without stalls passed.

The count of a quiet area's wake-ups is 5.5 in a window, and may be 8. It was 9 once, with six tasks for each core.

One audit of a cluster that had just started failed at once, with "no two members give the same answer". `Etcd.agreed` does not ask a member again that has refused. That cause was read from the code, and not confirmed. The test now waits for the first estimates.

### The length of a run

Slow tests were dealt out by count. Those that share no cluster now go to the next worker that is free, and those that only compute run first, on three quarters of the cores. Those took 2,600 s in all on busy cores, which is 2 minutes on 24 workers and over 4 on 10. No whole run was timed.
