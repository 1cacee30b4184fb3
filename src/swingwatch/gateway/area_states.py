"""Since when each area has been excluded or silent, and why in an operator's words."""

from swingwatch.record import Record

EXCLUSIONS = {
    "outlying_pull": "Its data pull the answer much harder than any honest area's do.",
    "inconsistent_updates": "Its replies contradict each other, as those from real data cannot.",
    "malformed_reply": "It sent a reply that is garbled or absurd.",
    "malformed_opening": "It sent an estimate that is garbled, or from another release.",
    "poor_reputation": "Window after window, its estimates lie far from the other areas'.",
}
RECENT_S = 3600
SPELL_GAP_S = 300  # a liar is excluded in some windows only, and they are one spell


class AreaStates:
    def __init__(self) -> None:
        self._first_end: int | None = None
        self._excluded_since: dict[int, int] = {}
        self._silent_since: dict[int, int] = {}
        self._last_excluded: dict[int, int] = {}

    def add(self, record: Record) -> None:
        """The record must be that of the newest window."""
        end = record.window.end
        self._first_end = self._first_end or end
        self._silent_since = {area: self._silent_since.get(area, end) for area in record.silent}
        if record.status == "estimate":  # a window with nothing to fit acquits nobody
            for area in self._excluded_since.keys() & record.contributing:
                if end - self._last_excluded[area] > SPELL_GAP_S:
                    del self._excluded_since[area]
        for each in record.excluded:
            self._excluded_since.setdefault(each.area, end)
            self._last_excluded[each.area] = end

    def of(self, record: Record) -> dict[int, dict[str, object]]:
        """The record must be the one that was added last."""
        states: dict[int, dict[str, object]] = {
            area: {"state": "contributing"} for area in record.contributing
        }
        for area, end in self._last_excluded.items():
            if area in states and record.window.end - end < RECENT_S:
                states[area]["last_excluded"] = end
        for area in record.silent:
            states[area] = {"state": "silent"} | self._since(self._silent_since[area])
        for each in record.excluded:
            why = {"reason": each.reason, "why": EXCLUSIONS.get(each.reason)}
            states[each.area] = (
                {"state": "excluded"} | why | self._since(self._excluded_since[each.area])
            )
        return states

    def _since(self, end: int) -> dict[str, object]:
        return {"since": end, "or_earlier": end == self._first_end}
