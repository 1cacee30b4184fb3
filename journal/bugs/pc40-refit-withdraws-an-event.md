# PC40: a confirmed event vanished when a refit withdrew its only certified mode

**Found by** a model that tested the core on running clusters, twice.

**How it showed.** After late samples, a faint ringdown was listed as a confirmed event for 2 to 4 s. Then it left the list, and its id gave 404.

**Cause.** The tracker worked out afresh after each revision whether a swing is an event.

**Fix.** A confirmed swing that was an event before a revision stays one, with the figures of the standing versions. `TRACKER_VERSION` is 7.

If revisions take the swing out of every one of its windows, the event stays listed and is marked `withdrawn`. A later revision can bring it back.

**Tests.** `test_pc40_*` in `tests/events/test_tracker.py`.

**Cost.** A few faint swings stay listed without a certified damping.
