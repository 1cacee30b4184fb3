# An independent check of replaced tests

A test that is wrong may be replaced only by one that is as strict, and someone who did not write the change must check that. A model that wrote none of these changes read each old test, its replacement and the code under it. The verdicts are model-labelled, and come from that reading unless a run is named.

## Tests that were wrong

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The random runs in `archive/test_random_ranges.py` | Yes. A store could take a batch between the count and its stop, so a true copy went uncounted. | Yes. It still counts only batches that are on a store's disk, and the seeds and faults are the same. |
| The package's peak in `control_room/test_event.py` | Yes. A peak depends on when the areas first warn, which no package holds. | It was not quite, and has been tightened: see below. |
| The refusal in `ledger/test_gate.py` | Yes. It demanded the bug NL6. The last voter's proof allows one bad disk and uses nothing on it, so that disk may be the lost one. | Yes. Three cases beside it must still be refused: a log that is too short, a partner that gave up no vote, and two absent members of five. The model also checks every acknowledged entry. |
| The marks of open bugs in `support/known.py` | Yes. Two of the three accepted a pass, and one of those accepted any error. | They are stricter. Each old seed stays, and must now pass. The longer wait in AD49's test gives the bug more time to show. |
| The whole range in `archive/test_expired_ranges.py` | Yes. It judged the ranges as soon as their end had come. | Yes. The same range is demanded, and a hole that stays still fails it. |

**The package's peak.** The comparison of every steady window is stricter than the old test. But it would have passed with no steady window at all. And where the warnings differed, the peak had only to match some window's size, even that of the tone's faint first one. The test now demands steady windows, and a peak that reaches their median, to the same 0.5 mHz. In two runs the median was 41.4 mHz and the peak 42.3.

**A risk of the strict marks.** A live test of an open bug now fails the suite if its bug happens not to show, or if a busy machine ends it in another way. That was chosen [on purpose](trusting-the-tests.md), and this check did not measure how often it happens.

## Tests that followed a change of the product

| Test | Verdict |
|---|---|
| JS38's, now in `cluster/test_firewall.py` | As strict. The rules now admit the loopback interface, so the old test could not tell a stranger from a member. A stranger and a machine of areas are still refused on the same three ports, now by IPv6 too. |
| `test_no_old_log_is_read_before_all_that_is_new_is_fetched` | As strict. The old one demanded that a plain backup read nothing, which was the bug NO1. The order is still checked, and a new test checks which logs are spared. |
| The two tests that damage `ledger-format-1` | As strict. With a spare, damage to one copy no longer reaches the refusals that they test. `cluster/test_damaged_backups.py` damages single files. |
| The example in `cli/test_init.py`, and the count in `cluster/test_balance.py` | As strict. The first keeps the six areas that its tests had, and a new test runs the whole examples. The second follows the example's seven areas. |
| The outside case of NP3, which now accepts a viewer after a status 500 | Weaker, and we accept it. Such an account can no longer act, but can watch until its session ends. The status does not tell a removed account from a provider's fault, and the manual says so. |
| The bounded room in `protocol/test_owed.py` | As strict, for a bound that has doubled on purpose. Each of the two rooms is still overfilled by the same share, the count must be exact, and every swing must be covered. |
| `differing_areas` in `archive/test_pairs.py` and `test_lying_areas.py` | Slightly stricter. It waits until the last comparison has ended, and demands exactly area 0 of all stores together. |
| DR2's check of `sources_of` | As strict. That is now the first function to unpack such a batch, and its empty answer keeps `echoed_frames` from being called. |
| The gateway's rig and the simulation, which run workers' jobs in their own process | They assert what they did before, but do not cover the workers' limits or what is sent to them. The tests with real workers must do that. |
| `archive/test_export.py` and `test_remarks.py` | The same assertions, on a function that was renamed. |
| The layers in `pyproject.toml` | Looser by one direction: `events` may import `estimator`, `phasor` and `net`. None of those may import `events`, so there is still no cycle. |

## The changes that ended chance failures, and those for speed and crowds

A model that wrote none of them read every change to an existing test from 0630d9b7 to edabb250, except for those of the gateway's stream. It also read the older changes in the last four rows. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| The clocks in `support/stalls.py` | Weaker in principle, since they also leave out the product's own long calls into C. No test measures such a call by them: those tests count steps or processor time. In a run of 147 tests about deadlines, crowds and costly areas, they hid at most 0.13 s of work at once, and 0.65 s in one test. A new test of a stall must use `real_time` or `perf_counter`. |
| The waits for a restart and for new settings, now 150 s | The old 10 to 30 s were loose bounds on the manual's 2 s and 1 s. Restored: a test runs the supervisor in virtual time, and fails with a restart after 20 s or a look every 3 s. |
| The gateway's rig, which now bears 30 s of silence | Its 5 s were the manual's. Restored: a stream must get the time for every 2 s of the cluster's clock, and that test fails without the heartbeat. |
| The other longer waits | As strict in what they assert. They wait for a start or for data. The 4 s in which an EMS's points become invalid is still asserted by itself. |
| `net/test_spare.py`, for a link that is full from the start | **Weaker, and so is the product.** At a constant loss of 15%, the old test demanded under 10 kB/s, and the rate now reaches 1.3 MB/s. Such a loss looks like the line's own (FL1). Where the loss grows with the rate, the backlog adds 26 kB/s to a full link of 1 MB/s. The old test is back at a loss of 20%, the least whole percentage at which it passes. |
| Fairness in `net/test_porter.py` | As strict for one line. It left out a machine that stands in both lines, which a new case bounds at three handshakes. |
| `Utility.versions` | As strict. It asks again only if a node gave no answer, and a wrong version still fails at once. |
| The paused members in `ledger/test_centres.py` | As strict. Only the keepers' restarts are held off, and the reads must still wait for the second centre. |
| The rig of `archive/test_long_links.py` | The counts of crossings are the same, and the resend after 5 s is the product's. The stores now first catch up with each other, so batches that come during that are not counted. |
| FL6's test in that file | As strict, and it checks a large backlog too. It fails if a small backlog waits for the rebuild. |
| `archive/test_limits.py` and `store/test_duties.py` | As strict. They now call `measure` themselves, but the test of a takeover's need still fails if the upkeep does not measure. |
| The marks of NE4, NJ3 and OD1 | Stricter. The three old cases fail on 0630d9b7 and must now pass. The three new ones fail there too, so they show no new harm. |
| The tests of QC8, QD2, QF3, QG4 to QG6, NR1, NX3 and NX4 | As strict or stricter, now without their marks. |
| ND3's test, and the plain link to a store of 0.8.0 | They follow the product, which no longer falls back to one connection. The changelog has the step for such an upgrade. |
| `live/test_audit.py` | It avoids a failure and does not fix it: an audit can fail while ledger members are still joining. No test shows that now. |
| The other changes | They follow renamed functions, tighten a count, or wait for a state before the same assertion. The tolerance of `half_cycles` went from 1e-7 to 1e-6, with a new input of single precision. |
| `estimator/ambient` and `estimator/certify`, since b56f6088 | Compared function by function, no test was lost in the move. Three marks became strict. |
| The fall in `estimator/ambient/test_falls.py` | It follows a stricter rule: a range of 4 to 12% no longer ends a warning. That range is back in the test, with its new verdict. |
| The scrub's pause in `archive/test_faults.py` | As strict. It demands the same hours to the same tolerance, less a fixed allowance of 1 s. |
| `test_js45` in `nodes/test_splitter.py` | It demands the same nine frames, and now allows repeats, which the locker keeps on purpose. NJ7's test in `system/test_locker.py` demands that an area's next process gets exactly the bytes that were sent. |

### Promises that the manual now gives more weakly than b56f6088 did

The numbers are those of the list that was frozen at b56f6088.

| No. | What changed |
|---|---|
| 21 | For a minute after a cut, a follower waits 1 or 2 s, where a takeover took 0.35 to 0.65 s. |
| 311 | A backlog slows down only beyond about 19% of lost packets, where it did at 5%. The order of new samples, backlog and copies is no longer stated. |
| 346 | With distant stores, a build before b56f6088 no longer upgrades one machine at a time. The changelog has the step, but `install.md` makes no exception. |
| 70 | The goal for 400 areas is 3 cores, where it was 2. |
| 127 | A fall alarms at once only if the mode was well damped in the last half hour. |
| 199 | A new swing of 0.075 to 0.7 Hz waits for up to 16 s after a disturbance before it is `sustained`. |
| 129 | An alarm also lapses when a far larger swing within 0.1 Hz hides it. |
| 205 | An area that reports over four times the confirmed size is named in the confirmed alarm, and at first gets none of its own. |
| 37, 193 | A replay can fail on a minute that is too full to sort, and waveforms can answer 422. |
| 120 | Faulty areas can change their partners' parts of an ambient shape (QA3), and narrow an interval (NJ39). |
| 11, 40, 49, 51, 55, 164, 204, 238, 248, 300 | New known issues admit exceptions: QA4, SI7, NJ46, NJ9, QA1 with QA5 and QA6, QB15, SI9, NJ34, NU6 and NJ33, in that order. |
| 94, 158, 198, 225, 226, 234, 307, 310, 314 | The manual no longer states all of these. Examples are the standby's call within 0.6 s, which half has the vote, the 2.5 times ambient for a slow swing, and the 10,000 entries that wait for syslog. |
