"""Finds the PMUs that several areas read, by the fingerprints that they send.

They are only named. A liar can echo a fingerprint, so none may change what counts as a vote or as
a confirmed swing. journal/trust.md has the argument.
"""

from collections.abc import Iterable

import numpy as np

from swingwatch.phasor.fingerprints import FINGERPRINT

REMEMBERED_S = 300  # a lost frame spoils a fingerprint, and a warning should not come and go
MAX_GROUPS = 256
AREAS_NAMED = 5

Idcodes = dict[int, int]  # the PMU's, in each area that reads it


class SharedPmus:
    def __init__(self) -> None:
        self._fingerprints: list[tuple[int, bytes]] = []
        self._current: dict[tuple[int, ...], Idcodes] = {}
        self._groups: dict[tuple[int, ...], tuple[float, Idcodes]] = {}  # and when it was last seen

    def compare(self, fingerprints: Iterable[tuple[int, bytes]], now_s: float) -> None:
        """Takes each area with its fingerprints. A pair's halves each give their own."""
        if (fingerprints := list(fingerprints)) != self._fingerprints:
            self._fingerprints, self._current = fingerprints, _groups_in(fingerprints)
        kept = {k: own for k, own in self._groups.items() if abs(now_s - own[0]) < REMEMBERED_S}
        kept |= {areas: (now_s, idcodes) for areas, idcodes in self._current.items()}
        self._groups = {areas: kept[areas] for areas in sorted(kept, key=len)[-MAX_GROUPS:]}

    def beyond(self, budget: int) -> list[str]:
        """In words, the most widely read one if that budget does not cover it."""
        areas = max(self._groups, key=len, default=())
        return [f"a PMU that areas {_listed(areas)} all read"] * (0 < budget < len(areas))

    def problems(self) -> dict[int, str]:
        return {
            area: f"areas {_listed(areas)} all read one PMU, which has the IDCODE {idcode} here:"
            " leave it out of all but one, by `stations` or the signal map"
            for areas, (_, idcodes) in self._groups.items()
            for area, idcode in idcodes.items()
        }


def _listed(areas: tuple[int, ...]) -> str:
    more = len(areas) - AREAS_NAMED
    return ", ".join(map(str, areas[:AREAS_NAMED])) + f" and {more} more" * (more > 0)


def _groups_in(fingerprints: list[tuple[int, bytes]]) -> dict[tuple[int, ...], Idcodes]:
    """The largest, by the areas that are in each."""
    whole = [own[: len(own) - len(own) % FINGERPRINT.itemsize] for _, own in fingerprints]
    found = np.frombuffer(b"".join(whole), FINGERPRINT)
    counts = [len(own) // FINGERPRINT.itemsize for own in whole]
    areas = np.repeat(
        np.array([area for area, _ in fingerprints], np.int64), np.array(counts, np.int64)
    )
    order = np.lexsort((areas, found["hash"]))
    hashes, areas = found["hash"][order], areas[order]
    is_new = np.ones(len(order), np.bool_)
    is_new[1:] = (hashes[1:] != hashes[:-1]) | (areas[1:] != areas[:-1])
    areas, idcodes = areas[is_new], found["idcode"][order[is_new]]
    _, firsts, sizes = np.unique(hashes[is_new], return_index=True, return_counts=True)
    shared = np.flatnonzero(sizes > 1)
    groups = {}
    for at in shared[np.argsort(sizes[shared], kind="stable")][-MAX_GROUPS:].tolist():
        rows = slice(firsts[at], firsts[at] + sizes[at])
        own = dict(zip(areas[rows].tolist(), idcodes[rows].tolist(), strict=True))
        groups[tuple(own)] = own
    return groups
