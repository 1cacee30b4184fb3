# OP50: the peak of a swing that outlasts the retention is not held

**Found by** the model that tested the operator's tools, as a lead. The model that fixed it reproduced it on a gateway with a ledger in memory. It was not run on a whole cluster.

**How it showed.** A swing peaked after its first half hour, and went on. The gateway asked for no hold on the peak, so those samples expired if the swing lasted a day more.

**Cause.** `holds_of` held a late peak only once the event had ended.

**Fix.** It also holds the peak of an event that goes on, once that peak is half the retention time old. To hold each peak at once was rejected: a swing that keeps growing would hold all its samples, and push other events out.

**Test.** `test_op50_*` in `tests/gateway/api/test_events.py`.

**Cost.** A long swing can hold ten more minutes of samples for each half of the retention time, if it reaches a new peak that often.
