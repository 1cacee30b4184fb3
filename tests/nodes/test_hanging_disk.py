"""An area goes on while its own disk hangs, and saves what it missed afterwards."""

import threading
from pathlib import Path

import numpy as np
import pytest
from support.archive import eventually
from support.pmu import ORIGIN_S

from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.nodes.area_ambient import AreaAmbient
from swingwatch.nodes.area_levels import SAVE_EVERY_S, LevelsFile


@pytest.fixture
def thaw(monkeypatch):
    """The disk hangs until this is set. `waits` has False for a write that was waited for."""
    event, mkdir = threading.Event(), Path.mkdir
    event.waits = []

    def hang(path, *args, **options):
        event.waits.append(event.wait(2))
        mkdir(path, *args, **options)

    monkeypatch.setattr(Path, "mkdir", hang)
    return event


async def test_the_ambient_history(tmp_path, thaw):
    def samples(from_s, to_s):
        return np.random.default_rng(0).normal(60, 1e-3, (3, round(30 * (to_s - from_s))))

    area = AreaAmbient(0, 1200, path := tmp_path / "ambient.trace", samples)
    for piece in range(3):
        area.tend(ORIGIN_S + piece * PIECE_S)
    thaw.set()
    await eventually(lambda: thaw.waits and not area.writer.is_busy)
    assert thaw.waits == [True]
    area.tend(ORIGIN_S + 3 * PIECE_S)
    await eventually(lambda: not area.writer.is_busy)
    assert path.read_bytes() == area.own.to_bytes()


async def test_the_ambient_levels(tmp_path, thaw):
    file = LevelsFile(tmp_path / "ambient.levels", 0)
    for turn in range(4):
        file.tend(turn * SAVE_EVERY_S, lambda: b"levels")
    thaw.set()
    await eventually(lambda: file.read() == b"levels")
    assert thaw.waits == [True]
