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
