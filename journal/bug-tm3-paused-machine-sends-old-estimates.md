# TM3: after a virtual machine was paused, old estimates were sent as current

**Found by** the tester of the time fixes, a model. Release 0.5.0 had it too, for longer. It is fixed in part.

**How it showed.** Both clocks of a server stood still for 40 s. After that, the stream sent three new estimates that were 40 s old as `record`, and `latest` gave an old one for 1.6 s.

**Cause.** The leader looked at the samples' time only between windows, so it recorded a window whose own reports showed the pause. The gateway's stream ignored that the samples disputed the time.

**Fix.** The leader compares the samples' time with its own before it records an estimate, and refuses the window (`missed_deadline`, with its notices) if they are ahead. A gateway sends an estimate as `late` while the samples dispute the time.

**Tests.** `test_no_estimate_is_recorded_from_reports_that_show_the_machine_was_paused` in `tests/protocol/test_clocks.py`, and `test_an_estimate_is_late_while_the_samples_dispute_the_time` in `tests/gateway/test_wrong_clocks.py`.

**Cost.** One more pass over the areas' clocks for each estimate. Its time was not measured.

**Still open.** When the tester's case was rerun, the stream sent no old `record`, but `latest` was old for about 1 s. No clock on the machine shows the pause, so the estimate from before it stays current until the areas' next reports have been compared and the gateways have heard, which is up to about 3.5 s.
A window that closes before the new frames have come can be recorded too. Areas could shorten that by reporting a jump of their streams at once, which was not tried. The moment before the first new frame cannot be helped.
`tests/known/test_time.py` shows it.
