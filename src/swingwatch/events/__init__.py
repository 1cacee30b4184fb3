"""Events: each swing, from its first record to its last. A pure fold over the records."""

from swingwatch.events.event import Event
from swingwatch.events.fold import EventFold, find_events

__all__ = ["Event", "EventFold", "find_events"]
