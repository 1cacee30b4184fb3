"""A replay says what it lacks and what it rests on, and reads a pair's frames under one map."""

import json

import numpy as np
import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, open_rig

from swingwatch.archive.export import export
from swingwatch.archive.many_areas import files_of, with_list
from swingwatch.archive.remarks import Remarks
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.recording import open_recording
from tests.archive.test_export import all_samples, replay
from tests.archive.test_pairs import FIRST, STANDBY, ship, with_fewer_stations

REVERSED = "channel,scale\n*/V1,-1\n"


@pytest.fixture
async def pair(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as opened:
        opened.start()
        await opened.settled()
        opened.stream = opened.config.named("area-0").streams[0]
        opened.part = lambda *span: opened.run_of(*span, stream=opened.stream.name)
        yield opened


def mapped(run, text):
    return replace(run, configuration=with_map(run.configuration, text))


async def read(rig, from_s, to_s, **options):
    remarks, span = Remarks(), (rig.origin_s + from_s, rig.origin_s + to_s)
    runs = [run async for run in rig.archive.replay(0, *span, remarks=remarks, **options)]
    return runs, remarks


def is_reversed(run):
    return bool(layout_of(run.configuration).mapped[0].station.phasors[0].angle_offset_rad)


async def test_a_replay_that_has_all_from_both_halves_has_no_remark(pair):
    for half in (FIRST, STANDBY):
        await ship(pair, half, pair.part(0, 4))
    assert (await read(pair, 0.51, 3.99))[1].lines() == []


async def test_a_replay_counts_every_gap_and_what_it_lacks_at_either_end(pair, tmp_path, caplog):
    """JS43 and GC7."""
    await ship(pair, FIRST, *(pair.part(second, second + 0.5) for second in range(30)))
    await replay(pair, pair.origin_s - 10, pair.origin_s + 90, tmp_path / "a.c37")
    start = f"[{pair.origin_s - 10:.3f}, {pair.origin_s:.3f}), [{pair.origin_s + 0.5:.3f}, "
    lack = f"has no frames for 85.00 s of the 100 s asked for: {start}"
    assert lack in caplog.text and "and 11 more" in caplog.text
    files = with_list([(0, files_of(pair.archive, 0, pair.origin_s - 10, pair.origin_s + 90))])
    listed = json.loads([content async for _, content in files][-1])
    assert lack in listed["areas"][0]["remarks"][0]


async def test_a_replay_names_the_frames_and_stations_that_only_one_half_had(pair):
    """JS9."""
    pair.stream.stations = [1, 2, 3]
    await ship(pair, FIRST, pair.part(0, 2), pair.part(3, 5), pair.part(5, 6))
    fewer = replace(with_fewer_stations(pair.part(5, 6)), stream=pair.stream.name)
    await ship(pair, STANDBY, pair.part(0, 5), fewer)
    _, remarks = await read(pair, 0, 6)
    alone = {half: list(map(pair.relative, own.first)) for (_, half), own in remarks.alone.items()}
    assert alone == {"standby": [(2, 3)], "first": [(5, 6)]}
    assert sum("half had" in line for line in remarks.lines()) == 2


@pytest.mark.parametrize("text", ["", REVERSED], ids=["plain", "reversed"])
async def test_halves_with_two_maps_are_read_by_that_of_the_settings(pair, text):
    """YS5."""
    pair.stream.signal_map = text
    await ship(pair, FIRST, *(mapped(pair.part(*span), REVERSED) for span in [(0, 1), (2, 3)]))
    await ship(pair, STANDBY, pair.part(0, 3))
    runs, remarks = await read(pair, 0, 3)
    assert b"".join(run.frames for run in runs) == pair.frames(0, 3)
    assert set(map(is_reversed, runs)) == {bool(text)} and remarks.remapped
    assert all(map(is_reversed, (await read(pair, 0, 0.9, side="first"))[0]))


async def test_a_map_stands_against_the_settings_only_if_both_halves_stored_it(pair):
    """JS9."""
    await ship(pair, FIRST, mapped(pair.part(0, 2), REVERSED))
    assert not any(map(is_reversed, (await read(pair, 0, 2))[0]))
    await ship(pair, STANDBY, mapped(pair.part(0, 2), REVERSED))
    assert all(map(is_reversed, (await read(pair, 0, 2))[0]))


@pytest.mark.parametrize("suffix", ["csv", "cfg"])
async def test_a_table_has_the_status_as_sent_and_is_read_as_the_area_read_it(tmp_path, suffix):
    """CT11. The map calls the first station's bits good for the first 20 s, but no other's."""
    sent = Layout(SENSORS).decode(pmu.frames(SENSORS, 0, 1))
    times_s = pmu.ORIGIN_S + np.arange(900) / 30
    values = (np.tile(each, 30) for each in (sent.frequency_hz, sent.magnitude_v, sent.angle_rad))
    status = np.array([[0x01C0], [0x01C0], [0]])
    run = pmu.run_of(SENSORS, Layout(SENSORS).encode(times_s, *values, status=status))

    async def runs():
        yield mapped(run.only(list(range(600))), "channel,good\nPMU 0/STAT,0x01C0")
        yield run.only(list(range(600, 900)))

    await export(runs(), out := tmp_path / f"a.{suffix}")
    if suffix == "csv":
        row = dict(
            zip(*(line.split(",") for line in out.read_text().splitlines()[:2]), strict=True)
        )
        assert (row["PMU 0:Status"], row["PMU 0:GoodBits"], row["PMU 1:GoodBits"]) == (
            "448",
            "448",
            "0",
        )
    is_read = np.isfinite(all_samples(open_recording([out]), pmu.ORIGIN_S, 30))
    assert is_read.sum(axis=1).tolist() == [600, 0, 900]
