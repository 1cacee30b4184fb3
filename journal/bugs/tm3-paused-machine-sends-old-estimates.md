# TM3: after a virtual machine was paused, old estimates were sent as current

**Found by** the tester of the time fixes, a model. Release 0.5.0 had it too, for longer.

**How it showed.** Both clocks of a server stood still for 40 s. After that, the stream sent three new estimates that were 40 s old as `record`, and `latest` gave an old one for 1.6 s.

**Cause.** The leader looked at the samples' time only between windows, so it recorded a window whose own reports showed the pause. The gateway's stream ignored that the samples disputed the time.

**Fix.** The leader compares the samples' time with its own before it records an estimate, and refuses the window (`missed_deadline`, with its notices) if they are ahead. A gateway sends an estimate as `late` while the samples dispute the time.

**Tests.** `test_no_estimate_is_recorded_from_reports_that_show_the_machine_was_paused` in `tests/protocol/test_clocks.py`, and `test_an_estimate_is_late_while_the_samples_dispute_the_time` in `tests/gateway/test_wrong_clocks.py`.

**Cost.** One more pass over the areas' clocks for each estimate. Its time was not measured.

**Second fix.** After that, the estimate from before the pause stayed current until the areas' next reports had been compared and the gateways had heard, for up to 3.5 s. An area now looks at the stamps of its waiting frames every 0.4 s,
without taking them in. If they have jumped ahead, it sends its last report again with the new time, which a coordinator of 0.5.0 also reads. The coordinator compares at its next beat, and tells the gateways at once.
`test_the_time_is_in_doubt_as_soon_as_a_paused_machine_has_new_samples` in `tests/protocol/test_clocks.py` shows it at six moments of a window.

**Its cost.** Four more wakes a window. Under `up` with 40 areas on three cores of a busy machine, an area used 22.8 ms of processor time a window, and 19.6 ms without them (one run each).
The tester's case then gave one old answer, at the moment of resuming, and none 0.3 s later.

**What no fix can reach.** No clock on the machine shows the pause, so nothing can tell it before the first new frame. The looks and the beat add up to 0.5 s to that. Shortening it would take a wake of every area for every frame.
Even that would not end it: a pause can fall between a gateway's last check and its write, however short that time is. Only a client on another machine can tell, by the window's end.
`tests/known/test_time.py` shows what is left.

**Tried: looking more often.** In the simulated cluster, the stamps jumped at 20 moments of a window, and this was the time until all three coordinators doubted theirs:

| An area looks every | Mean | Longest |
|---|---|---|
| 0.4 s, as it does | 0.23 s | 0.42 s |
| 0.1 s | 0.09 s | 0.14 s |
| frame | 0.09 s | 0.14 s |

The rest is the coordinators' beat. By the cost of a wake above, looking every 0.1 s would add about half to an area's processor time, all day, to save 0.3 s after a rare pause. It was not kept.

**Checked** by a model that did not write this. The argument holds for a pause between the check and the write.

**Tried: the host's clock.** A guest reads it through a device, such as `/dev/ptp0` with the driver `ptp_kvm`, or `/dev/vmclock0`. The test machine is itself a KVM guest, and has neither, nor a hardware clock: `/sys/class/ptp` is empty, and there is no `/dev/rtc*`.
It offers `kvm-clock`, but only as a source for the kernel's own clocks, which the monitor reads already. No device was added, so nothing could be built and tested there, and no pause was measured.

It cannot be the default for these reasons. An ordinary guest may have no such device, as that one shows. Where there is one, it adds only one more check before the write, so the argument above still holds. And it would be a further clock that can step:
a host whose time is put right would look like a pause, and blind a monitor whose samples are timely. On a site that has the device, it could shorten the 0.5 s, but not end it.

**Since then.** Only UDP streams are still glanced at. For the others, [the kernel or the splitter tells the area](../wakes.md).

**Weighed: a round trip to another machine before each answer.** One server has no other machine, and machines that are paused together agree with one another. It is also only one more check before the write, as in [JS18](js18-paused-gateway-sends-an-old-record.md).
