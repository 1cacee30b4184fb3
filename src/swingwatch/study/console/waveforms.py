"""Waveforms from the archive's own files."""

import asyncio
import warnings
from functools import cached_property
from pathlib import Path

import numpy as np

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.arrays import RATE_HZ
from swingwatch.gateway.waveforms import WaveformReader, Waveforms
from swingwatch.study.catalogue import Catalogue
from swingwatch.study.contents import names_in
from swingwatch.study.listing import warnings_kept
from swingwatch.study.recipe import Recipe
from swingwatch.study.reel import Reel
from swingwatch.study.store import Store


class FileWaveforms(WaveformReader):
    """It reads one span at a time, and keeps only that span's files open."""

    def __init__(self, store: Store, folder: Path) -> None:
        self._store, self._folder, self._turn = store, folder, asyncio.Lock()
        self._reel: Reel | None = None

    async def _filled(self, read: Waveforms, to_s: int) -> Waveforms:
        """Raises ArchiveUnavailable if a file can no longer be read."""
        async with self._turn:
            with warnings_kept():  # the study has told of them
                await asyncio.to_thread(self._fill_from_files, read, to_s)
        return read

    @cached_property
    def _recipe(self) -> Recipe:
        recipe = self._store.about("recipe", Recipe)
        assert recipe is not None
        return recipe

    @cached_property
    def _catalogue(self) -> Catalogue:
        return Catalogue(list(self._store.files().values()), self._recipe, names_in(self._store))

    def _reel_for(self, area: int, from_s: int, to_s: int) -> Reel:
        whole = self._catalogue
        files = [f for f in whole.files if f.overlaps(from_s, to_s) and area in whole.areas_in(f)]
        if self._reel is None or self._reel.files != files or self._reel.unread:
            hints, bounds = self._recipe.reading_hints(), (whole.spans[0][0], whole.spans[-1][1])
            self._reel = Reel(self._folder, files, hints, whole.area_names, bounds)
        return self._reel

    def _fill_from_files(self, read: Waveforms, to_s: int) -> None:
        reel = self._reel_for(read.area, read.start_s, to_s)
        found = reel.at(read.area, read.start_s, to_s)
        for name, why in reel.unread.items():
            where = "if the archive has moved, give its place with --files"
            raise ArchiveUnavailable(f"{self._folder / name}: {why}; {where}")
        if found is None:
            return
        (recording, area), span = found, (read.start_s, to_s)
        stations, lines = recording.sensor_names(area), recording.terminal_names(area)
        hz, kv, mw, mvar = (
            recording.as_given(area, quantity, *span, read.rate)
            for quantity in ("hz", "voltage_kv", "mw", "mvar")
        )
        if read.rate == RATE_HZ:  # as the estimator saw them
            hz = recording.samples(area, *span)
            if terminals := recording.terminals(area, *span):
                mw, mvar = terminals.mw, terminals.mvar
        # numpy warns of gaps.
        with warnings.catch_warnings(action="ignore", category=RuntimeWarning):
            read.frequency_hz = np.nanmedian(hz, axis=0)
        for traces, names, values in (
            (read.stations_hz, stations, hz),
            (read.stations_kv, stations, kv),
            (read.lines_mw, lines, mw),
            (read.lines_mvar, lines, mvar),
        ):
            traces.put(range(len(names)), names, values, slice(None))
