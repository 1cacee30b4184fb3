# NC3: a gateway that is cut off fires an ended emergency again

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** One gateway was cut off or paused while an emergency was up. After the other had resolved it at Alertmanager, the first one's repeats fired it again.

**Cause.** A gateway repeated the alarms in its copy of the log, without knowing whether that was current. A webhook can tell an old repeat by its id, but Alertmanager cannot.

**Fix.** Before it repeats, a gateway reads the log from a quorum. If it cannot, and does not itself see the swing in the unrecorded windows, it asks Alertmanager, and prolongs only an alert that still fires.

To stop repeating would have been simpler. But a gateway cannot tell its own cut from an outage of the whole ledger, in which every alarm would then expire.

Two cases remain. The other gateway can resolve the alert between the question and the post, which are some milliseconds apart. And if Alertmanager refuses the question, the repeat is sent, since a lost page is the worse error.

**Test.** `test_a_gateway_that_is_cut_off_prolongs_*` in `tests/gateway/alarms/test_call_outs.py`.

**Cost.** One read of the ledger for each round of repeats. Without a ledger, that holds up the route for up to 1 s. If Alertmanager loses its alerts while a gateway has neither a ledger nor the swing in sight, that alert does not fire again until one of them is back.
