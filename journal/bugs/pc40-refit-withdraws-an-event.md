# PC40: a confirmed event vanished when a refit withdrew its only certified mode

**Found by** a model that tested the core on running clusters, twice.

**How it showed.** After late samples, a faint ringdown was listed as a confirmed event for 2 to 4 s. Then it left the list, and its id gave 404.

**Cause.** The tracker worked out afresh after each revision whether a swing is an event.

**Fix.** A confirmed swing that was an event before a revision stays one, with the figures of the standing versions. `TRACKER_VERSION` is 7.

**Still open.** If revisions withdraw the swing from every one of its windows, the event goes. No standing record then has figures for it, and `test_only_the_standing_version_of_a_window_counts` requires that it is not listed.
Keeping its id needs a way to mark an event as withdrawn, which the API lacks. That was not tried. Neither of the two cases that were seen was of this kind.

**Tests.** `test_pc40_*` in `tests/events/test_tracker.py`, and in `tests/known/test_alarms.py` for the open part.

**Cost.** A few faint swings stay listed without a certified damping. Gateways work out their index of events again, as they already do after an upgrade from 0.5.0.
