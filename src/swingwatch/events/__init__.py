"""One account of each swing, from its first record to its last. A pure fold over the records."""

from swingwatch.events.event import Event
from swingwatch.events.tracker import Tracker, find_events

__all__ = ["Event", "Tracker", "find_events"]
