# TM4: after a restart with most streams down, nothing was recorded and a swing raised no alarm

**This is now the rule,** for every restart of all coordinators: [no window is recorded before the samples have reached it](../never-past-the-samples.md). The kept times and `time.json` are gone.

**Found by** the model that fixed the clocks, and shown on real processes by the tester of those fixes, also a model. The fixes of [LG2](lg2-wrong-clock-records-the-future.md) and CO15 caused it. It is fixed in part.

**How it showed.** A server with ten areas was stopped for 35 s, and nine streams were still down at its start. No window got a record, and a swing of 200 mHz in the tenth area raised no alarm but `no_records`. Release 0.5.0 recorded it.

**Cause.** After a stop of over 30 s, only the samples of more than f areas could confirm the time.

**Fix.** A monotonic clock that ran through the stop is a witness too. Each coordinator saves its confirmed time, less the monotonic clock, in `time.json`. Each area keeps the last confirmed time that it was told, and reports it.
If no samples come for 10 s, the machines' time is confirmed when it is within 30 s of the coordinator's own kept time, or of those of more than f areas. A reboot or a suspend can only leave a kept time behind, so it never vouches for the future.

**Tests.** `test_a_clock_that_ran_through_a_long_stop_confirms_only_the_right_time` and `test_liars_cannot_pass_for_areas_that_kept_the_time` in `tests/protocol/test_clocks.py`, and `tests/protocol/test_kept_time.py`.

**Cost.** A coordinator writes one small file at its start and after each step of the time. It works without it. `ClusterTime` and `WindowClosed` each have a new optional field. An area may get its first confirmed time only 30 s after the cluster's start.

**Second fix.** Where no witness is left, the swing is told without a record. Coordinators that have no confirmed time put the last window's warnings into their status, and each gateway's `no_records` alarm
escalates with the swing's areas, kind, frequency and size. It does so once for each area, which bounds what liars can cause. The tests are `test_a_coordinator_with_no_confirmed_time_passes_warnings_on` in
`tests/protocol/test_clocks.py` and `test_a_swing_that_cannot_be_recorded_escalates_the_alarm_for_no_records` in `tests/gateway/alarms/test_unrecorded_swings.py`.

**Still open.** If every coordinator's machine was rebooted, and all but f of the areas were restarted, as in a power cut of the one server, no witness is left. The same holds for the first start after an upgrade from 0.5.0 in which everything was stopped.
Nothing is then recorded until more than f areas have samples. Clients get `overdue` and `no_records`, and the gap is filled afterwards. `tests/known/test_time.py` shows it.

No rule can safely record the current window then. Take a right clock after an hour's stop, with f honest areas. Then take a clock that is an hour ahead after a short stop, with f areas that lie or share that clock. The coordinators get the same
messages, ledger and files in both. Whatever records in the first case records an hour of the future in the second, which is CO15. That cannot be taken back and stops the service for the hour, so the older bug was the worse one.

**Rejected.** Running cluster time on from the last record. That never records the future, but the areas' samples would be early by it, and their swings would enter no window.

**Tried: an operator as the witness.** No new code is needed, as `time.json` can be written by hand. On real nodes with ten areas and no streams, everything was stopped for over 30 s and the three files were removed.
25 s after the start, the newest window was 60 s old. With one coordinator's file written from its machine's clock, it was 1 s old. `docs/architecture.md` has the step. It is no fix, since somebody must act, and none is possible without a witness.

The swings of the wait are no longer lost if it lasts over 11 minutes. They are listed as earlier swings once the time is confirmed, which the last test of `tests/protocol/test_owed.py` shows.

**Checked** by a model that did not write this. The argument holds for what a coordinator reads today.

**Tried: the kernel's word that NTP is synchronised.** `adjtimex` with no modes set reads it, and needs no privilege. But the time service sets that flag, and it says only that the clock follows its source. It does not say that the source is right.
The machines share that source, so a source that is ahead is the very fault of CO15, and gives "synchronised" on all of them. The flag is therefore the same in the two cases above, and cannot tell them apart.

In the simulated cluster, the flag was taken as set, and `VotedClock._has_passed` counted it as a kept time. The test in `tests/known/test_time.py` then passed, and 12 tests of `tests/protocol/test_clocks.py` failed.
Eleven of those recorded the future, with clocks from 40 s to two days ahead. So it cannot be a default, and was not kept. No real time service was run. On the test machine, the call gave `TIME_ERROR` and `STA_UNSYNC`, so it would have given no witness there.

**Weighed: record anyway, and let a later version replace a refusal of the future.** [JS5](js5-shared-clock-jump-stops-records.md) says why that was not built.
