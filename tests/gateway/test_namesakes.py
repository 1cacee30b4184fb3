"""Waveforms keep stations of one name apart."""

import pytest
from support import pmu

from swingwatch.phasor.codec.configuration import Configuration, Station


async def test_each_trace_holds_the_samples_of_one_station(rig):
    """Three PMUs have their maker's name. They read 60.01, 60.02 and 60.03 Hz, and one stops."""
    start_s = pmu.ORIGIN_S

    def runs_of(area, from_s, to_s):
        for number in (1, 2, 3):
            config = Configuration(number, (Station("STATION A", number),), 30)
            span = from_s - start_s, min(to_s - start_s, 25 if number == 1 else 99)
            if span[0] < span[1]:
                frames = pmu.frames(config, *span, frequency_hz=60 + number / 100)
                yield pmu.run_of(config, frames, stream=str(number))

    rig.stores.runs_of = runs_of
    await rig.start(0)
    read = (await rig.get(f"/v1/areas/0/waveforms?from={start_s}&to={start_s + 45}")).json
    sources = [{round(hz, 2) for hz in each["frequency_hz"] if hz} for each in read["stations"]]
    assert sorted(map(sorted, sources)) == [[60.01], [60.02], [60.03]]


async def test_a_station_keeps_its_trace_when_a_namesake_joins_and_its_rate_changes(rig):
    start_s, one, other = pmu.ORIGIN_S, Station("A", 1), Station("A", 2)

    def runs_of(area, from_s, to_s):
        for config, first_s, last_s, hz in (
            (Configuration(1, (one,), 30), 0, 35, 60.01),
            (Configuration(1, (one,), 60), 35, 99, 60.01),
            (Configuration(2, (other,), 30), 40, 99, 60.02),
        ):
            span = max(from_s - start_s, first_s), min(to_s - start_s, last_s)
            if span[0] < span[1]:
                frames = pmu.frames(config, *span, frequency_hz=hz)
                yield pmu.run_of(config, frames, stream=str(config.idcode))

    rig.stores.runs_of = runs_of
    await rig.start(0)
    read = (await rig.get(f"/v1/areas/0/waveforms?from={start_s}&to={start_s + 60}")).json
    sources = {
        s["name"]: {round(hz, 2) for hz in s["frequency_hz"] if hz} for s in read["stations"]
    }
    assert sources == {"A": {60.01}, "A #2": {60.02}}
    assert (
        read["stations"][0]["frequency_hz"][30 * 32]
        and read["stations"][0]["frequency_hz"][30 * 50]
    )


@pytest.mark.parametrize(
    ("layouts", "expected"),
    [
        ({0: "1A 2B", 32: "1N 2B"}, {"N": 1, "B": 2}),
        ({0: "1A 2B", 30: "1N 2B"}, {"N": 1, "B": 2}),
        ({0: "1A 2B", 10: "1N 2B"}, {"N": 1, "B": 2}),
        ({0: "1A 2B", 35: "1N 2B", 70: "1A 2B"}, {"A": 1, "B": 2}),
        ({0: "1A 2B", 35: "1N 2B", 70: "1M 2C"}, {"M": 1, "C": 2}),
        ({0: "1A 2B", 40: "1B 2A"}, None),
        ({0: "1A 1B", 40: "1N 1B"}, None),
    ],
)
async def test_cl40_a_renamed_station_keeps_its_trace_in_a_long_span(rig, layouts, expected):
    """Each word is an IDCODE and a name. With None, only the names can tell stations apart."""
    start_s = pmu.ORIGIN_S

    def runs_of(area, from_s, to_s):
        for (first_s, words), last_s in zip(layouts.items(), [*layouts, 99][1:], strict=True):
            config = Configuration(1, tuple(Station(x, int(n)) for n, x in words.split()), 30)
            span = max(from_s - start_s, first_s), min(to_s - start_s, last_s)
            if span[0] < span[1]:
                hz = [[60.01], [60.02]]
                yield pmu.run_of(config, pmu.frames(config, *span, frequency_hz=hz))

    rig.stores.runs_of = runs_of
    await rig.start(0)
    read = (await rig.get(f"/v1/areas/0/waveforms?from={start_s}&to={start_s + 90}")).json
    found = {
        each["name"]: {hz and round(100 * (hz - 60)) for hz in each["frequency_hz"]}
        for each in read["stations"]
    }
    if expected:
        assert list(found.items()) == [(name, {number}) for name, number in expected.items()]
    else:
        assert len(found) == len({word for words in layouts.values() for word in words.split()})
