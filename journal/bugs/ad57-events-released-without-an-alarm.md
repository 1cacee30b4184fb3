# AD57: events lose their samples for lack of room, without an alarm

**Found by** the model that read the docs.

**How it shows.** When `held_bytes` is full, the stores delete the samples of held events. No alarm or problem says so, before or after.

**Cause.** The bound must stay, and nothing reports that it is reached.

**Fix.** A store reports a problem once events take 80% of `held_bytes`. It counts the holds of all areas from when they are made, which is a day before they need the space. After a release it names the event for a day, or until it restarts. The console shows these problems, and `/metrics` counts them, as for a disk that is filling.

**Test.** The last two in `tests/archive/store/test_held_room.py`.

**Cost.** A cluster that has filled the space, and is content to lose the oldest events, shows the problem for good.
