# TC2: each restart loses a second of frames while it waits for CFG-3

**Found by** the model that tested the operator's tools.

**How it showed.** A device with a current ignored the request for CFG-3. Each kill of its area or splitter cost 1.10 to 1.33 s of frames, against 0.07 to 0.23 s on 0.7.0.

**Cause.** Since [WA5](wa5-cfg3-corrections-ignored.md), such a device is asked for CFG-3, and its data is started only after a second's wait. A link remembers that no answer came, but a new process did not.

**Fix.** The locker's note has the tries that are left, and a new process does not ask a device that had used them up. In five kills each, an area then lost 0.10 to 0.17 s, and a splitter 0.07 to 0.10 s. That is the time between the old connection and the new, which is part of [AD59](ad59-frames-lost-in-a-restart.md).

**Not built.** Starting the data first would lose the CFG-3 of devices that answer only while they send none. Keeping the old connection until the new one has frames would shut out the new one on a device that takes only one.

**Tests.** `test_tc2_` in `tests/system/test_locker.py`.
