# AL12: an emergency waits over a minute behind two events that fail

**Found by** the model that tested the fixes of AL1 to AL8. **Rank 2.** It breaks the promise in `docs/alarms.md` that the next change passes an event
at once when that event is at fault.

**Steps.** Run `up` with a webhook whose receiver answers 500 to `acknowledged` and `updated`, and takes the rest. Six areas swing
by 10 mHz. Acknowledge the alert, and raise the swing to 45 mHz. The emergency is posted 72 s after it is logged.

**Cause.** A line is tried only when its first event is due. Once that one is known to be at fault, it is due every 15 s, and a
probe that succeeds brings forward only the event that it was for. The second event needs six tries to be found at fault, so
each further such event should cost about as long again.

**Repeats.** Two of two. If only `acknowledged` fails, the emergency comes at once. It is new with the fixes of AL1 and AL6:
release 0.5.0 took 5 s.

**Fix.** A line is due when its first event that is not known to be at fault is due, and a new change makes it due at once. With an escalation waiting,
the search for the fault begins at an event's first failure. Each round still starts at the head of the line, so an event that has healed keeps its place.

**Test.** `test_an_emergency_waits_out_no_interval_*` in `tests/gateway/alarms/test_webhook.py`.

**Cost.** An event that is at fault is tried more often while later ones wait. Each failing event costs the emergency four rounds, half a second apart. If the receiver
hangs on those events, each request of a round also takes its 3 s.

**A race in the test.** It failed once in CI. It lengthened the intervals while a try was under way, and then waited for one more try, which was hours off. A receiver that answers 30 ms later showed that in 2 of 3 cases.
The receiver now lengthens them at its twentieth failure. The test's assertions are the same, and all three cases still fail without the fix.
