"""A terminal's own limits: what its area measures, the rules, and the trend."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from support.alarms import Shift, book, happenings, post
from support.gateway import until
from support.records import notice

from swingwatch.alarms import band_sizes
from swingwatch.alarms.alarm import alarm_event, most_pressing_first
from swingwatch.alarms.band_sizes import (
    BandMeter,
    BandSize,
    decode,
    encode,
    key_of,
    measure,
    span_s,
)
from swingwatch.alarms.book import Book, ShelvedTone, Shelving
from swingwatch.arrays import Readings
from swingwatch.config.desk import Limit
from swingwatch.gateway.alarms import terminals
from swingwatch.gateway.alarms.grid import grid_of
from swingwatch.gateway.history.band_trends import SPAN_S
from swingwatch.gateway.tokens import add_token
from swingwatch.protocol.status import AreaStatus

FARM = Limit(area=1, terminal="Farm", from_hz=1, to_hz=15, alert=10, emergency=20)
TIE = Limit(area=2, terminal="Tie", from_hz=1, to_hz=15, alert=100, emergency=200)
BANDS = (0.05, 0.15), (0.15, 1), (1, 5), (5, 15)
LOAD = [Limit(area=3, terminal="Load", from_hz=a, to_hz=b, alert=5) for a, b in BANDS]


def tone(hz, size):
    return lambda t: size * np.sin(2 * np.pi * hz * t)


def readings(end, signals, rate=30):
    """`signals` gives each terminal's MW about its mean, by the time."""
    t = end - 28 + np.arange(28 * rate) / rate
    mw = np.array([400 + each(t) for each in signals.values()], np.float32)
    kv = 200 + (mw - 400) / 50
    names, power = (*signals,), np.array([mw, 0 * mw + 30, kv, 0 * mw + np.sin(t)])
    return [Readings(rate, names, names, None, None, kv, *power[:2], names, power=power)]


class Desk:
    """The areas' meters and one gateway's rules, with no ledger."""

    def __init__(self, *limits):
        self.now, self.book, self.areas = 10_000, Book(), {}
        self.meters = {n: BandMeter(a for a in limits if a.area == n) for n in range(4)}
        self.log = SimpleNamespace(history=[])
        heard = SimpleNamespace(areas=lambda: self.areas)
        self.judge = terminals.Terminals(self.log, heard, {}, lambda: self.now + 2)
        self.judge.take_limits(limits)

    def run(self, seconds, sent=None, **signals):
        """`sent(time)` gives what some areas send in place of their sizes."""
        before = len(self.log.history)
        for self.now in range(self.now + 2, self.now + seconds + 1, 2):  # noqa: B020
            for number, meter in self.meters.items():
                meter.take(self.now, readings(self.now, signals) if signals else [])
                meter.tend()
                sizes = (sent(self.now) if sent else {}).get(number, meter.sizes)
                self.areas[number] = AreaStatus(number, band_sizes=sizes)
            self.judge.listen()
            while event := self.judge._next_change(self.book):
                self.book.apply(event)
                self.log.history.append(event)
        return [f"{e.event} {e.alarm.terminal} {e.alarm.level}" for e in self.log.history[before:]]


@pytest.mark.parametrize("rate", [25, 30, 60])
@pytest.mark.parametrize("hz", [0.1, 0.17, 0.5, 0.95, 1.05, 4.8, 5.2, 11])
def test_a_tone_reads_true_in_its_own_band_and_in_no_other(hz, rate):
    for limit in LOAD:
        t = 3 + np.arange(span_s(limit) * rate) / rate
        found = measure(limit, 0, 400 + 2 * t + tone(hz, 25)(t), rate)
        is_inside = limit.from_hz <= hz < limit.to_hz
        assert found.size == pytest.approx(25 * is_inside, abs=1)
        assert not is_inside or found.tones[0][0] == pytest.approx(hz, abs=0.005)


def test_voltage_is_in_percent_and_what_cannot_be_measured_has_no_size():
    voltage = Limit(area=1, terminal="farm", from_hz=1, to_hz=15, unit="%")
    too_fast = Limit(area=1, terminal="Farm", from_hz=15, to_hz=25)
    meter = BandMeter([voltage, too_fast, TIE, LOAD[2]])
    gaps = lambda t: np.where(t % 2 < 1, np.nan, 0)  # noqa: E731
    meter.take(100, readings(100, {"Farm": tone(3, 100), "Tie": gaps}))
    meter.tend()
    assert {key: round(own.size, 2) for key, own in decode(meter.sizes).items()} == {
        key_of(voltage): 1.0
    }
    assert meter.problems() == [
        "`limits` names 'Load', but the streams' terminals are ['Farm', 'Tie']"
    ]


def test_an_area_with_no_limit_does_not_look_at_its_readings():
    meter = BandMeter([])
    meter.take(100, None)
    meter.tend()
    assert meter.sizes == b""


def test_each_plant_alarms_by_its_own_limit_and_by_no_other():
    desk = Desk(FARM, TIE)
    assert desk.run(20, Farm=tone(11, 25), Tie=tone(11, 25)) == ["raised Farm emergency"]
    (alarm,) = desk.book.active()
    assert (alarm.kind, alarm.areas, alarm.frequency_hz) == ("unconfirmed", [1], 11.0)
    assert alarm.text == (
        "Over its limit: Farm swings by 25 MW at 11.00 Hz. Its emergency limit from 1 to 15 Hz is"
        " 20 MW. Unconfirmed, from area 1 alone."
    )
    assert desk.run(20, Farm=tone(11, 25), Tie=tone(2, 120)) == ["raised Tie alert"]
    assert desk.run(140, Farm=tone(11, 12), Tie=tone(2, 85)) == ["eased Farm alert"]
    assert sorted(desk.run(140, Farm=tone(11, 1), Tie=tone(2, 70))) == [
        "cleared Farm alert",
        "cleared Tie alert",
    ]


def test_a_square_wave_over_three_limits_is_one_alarm_at_its_own_frequency():
    desk = Desk(*LOAD)
    desk.run(40, Load=tone(1, 0))
    told = desk.run(300, Load=lambda t: np.sign(tone(0.1, 1)(t + 0.01)) * 60)
    assert [each for each in told if not each.startswith("updated")] == ["raised Load alert"]
    assert desk.book.active()[0].frequency_hz == pytest.approx(0.1, abs=0.005)


@pytest.mark.parametrize("at_s", [10_050.0, 10_051.3])
def test_a_step_in_power_raises_nothing(at_s):
    assert Desk(*LOAD).run(120, Load=lambda t: -2000.0 * (t > at_s)) == []


def test_a_shelved_tone_hides_neither_another_tone_nor_an_emergency_nor_another_terminal():
    desk = Desk(FARM, TIE)
    assert desk.run(40, Farm=tone(3, 15)) == ["raised Farm alert"]
    place = {"area": 1, "terminal": "Farm", "from_hz": 2.97, "to_hz": 3.03}
    desk.book.apply(ShelvedTone(**place, at=desk.now, until=99_999, by="day"))
    assert desk.run(40, Farm=tone(3, 15), Tie=tone(3, 150)) == [
        "shelved Farm alert",
        "raised Tie alert",
    ]
    both = lambda t: tone(3, 15)(t) + tone(7, 11)(t)  # noqa: E731
    assert desk.run(20, Farm=both) == ["raised Farm alert"]
    assert desk.book.active()[-1].frequency_hz == 7
    assert desk.run(20, Farm=tone(3, 30)) == ["escalated Farm emergency"]
    desk.book.apply(Shelving(areas=[1], at=desk.now, until=99_999, by="day"))
    assert desk.run(20, Farm=tone(3, 30)) == ["shelved Farm emergency"]


def test_an_alarm_does_not_clear_for_lack_of_samples_and_the_lack_is_said():
    desk = Desk(FARM)
    desk.run(20, Farm=tone(11, 25))
    desk.judge._looks = 1000
    assert desk.judge.problems() == []
    assert desk.run(1700) == []
    assert desk.judge.problems() == ["The limit of Farm in area 1 is not watched from 1 to 15 Hz."]
    assert desk.run(200) == ["lapsed Farm emergency"]


def test_a_liar_raises_only_its_own_terminals_alarm_and_seldom():
    chance = np.random.default_rng(1)

    def lies(now):
        size = BandSize(now + int(chance.choice([0, 0, 0, 0, 0, -99, 99])), 0, 15, [(99, 1e6)])
        size = size._replace(size=1e6 * (now % 80 < 20))
        rows = encode({key_of(limit): size for limit in (FARM, TIE, *LOAD)})
        return {0: rows, 1: rows if now % 50 else chance.bytes(band_sizes.MOST_BYTES + 7)}

    desk = Desk(FARM, TIE)
    told = desk.run(1200, lies, Tie=tone(2, 120))
    assert {each.split()[1] for each in told} == {"Farm", "Tie"}
    assert [each for each in told if "Tie" in each] == ["raised Tie alert"]
    assert len(told) <= 1 + 2 * 1200 // 120


def claim(hz=0.3, mw=26.0, area=3, kind="sustained", mhz=0.3):
    return notice(kind, hz, mhz, [area], False, amplitude_mw=mw, over_ambient=20)


@pytest.fixture
def load():
    """The rules of the records, with the alarm that a square wave has raised at its terminal."""
    desk, shift = Desk(*LOAD), Shift()
    desk.run(40, Load=lambda t: np.sign(tone(0.1, 1)(t + 0.01)) * 60)
    shift.book, shift.end = desk.book, desk.now
    return shift


@pytest.mark.parametrize(
    ("swing", "is_told"),
    [
        (claim(), True),
        (claim(0.1, 74), True),
        (claim(0.4), False),
        (claim(area=2), False),
        (claim(mw=120), False),
        (claim(mhz=6), False),
        (claim(kind="growing"), False),
        (notice("sustained", 0.3, 0.3, amplitude_mw=26.0, confirmed_mw=26.0), False),
    ],
)
def test_a_terminals_alarm_stands_only_for_its_own_areas_word_on_its_own_tones(
    load, swing, is_told
):
    assert (load.windows(15, swing) == []) == is_told
    assert load.book.active()[0].terminal == "Load"


def test_a_terminals_alarm_takes_over_from_its_areas_and_its_shelving_brings_that_not_back(load):
    (own,), load.book = load.book.active(), Book()
    assert load.windows(15, claim()) == ["raised unconfirmed advisory"]
    load.book.alarms[own.id] = own
    assert load.windows(2, claim()) == ["cleared unconfirmed advisory"]
    del load.book.alarms[own.id]
    place = {"area": 3, "terminal": "Load", "from_hz": 0.27, "to_hz": 0.33}
    load.book.apply(ShelvedTone(**place, at=load.end, until=99_999, by="day"))
    assert load.windows(15, claim()) == []
    assert load.windows(15, claim(area=2)) == ["raised unconfirmed advisory"]


@pytest.fixture
async def farm(rig, monkeypatch):
    """`rig.swing` publishes windows in which the farm's area sends that size."""
    monkeypatch.setattr(terminals, "LOOK_EVERY_S", 0.002)
    rig.config.gateway.limits, areas = [FARM], {}

    async def swing(count, size, *swings):
        for _ in range(count):
            rig.publish(*swings)
            sizes = encode({key_of(FARM): BandSize(rig.end, size, 15, [(1.13, size)])})
            areas[1] = AreaStatus(1, band_sizes=sizes)
            for gateway in rig.gateways.values():
                gateway.coordinators.areas = lambda: areas
                gateway.alarms.terminals.listen()
            await asyncio.sleep(0.01)

    rig.swing = swing
    return rig


async def test_two_gateways_log_one_alarm_which_the_records_neither_end_nor_take_over(farm):
    await farm.start(0, 1)
    await farm.swing(6, 25)
    await until(lambda: book(farm).active())
    await farm.swing(70, 26, notice("sustained", 1.13, 30.0))
    await farm.settled()
    assert await happenings(farm, 1) == [("raised", "unconfirmed"), ("raised", "sustained")]
    alarm = (await farm.get("/v1/alarms")).json["alarms"][1]
    assert (alarm["terminal"], alarm["title"]) == ("Farm", "Over its limit")
    (limit,) = (await farm.get("/v1/limits")).json["limits"]
    assert (limit["state"], limit["size"]) == ("emergency", 26)
    token, path = add_token(farm.root, "day", "operator"), "/v1/alarms/shelve?from_hz=1&to_hz=2"
    assert (await post(farm, f"{path}&areas=2&terminal=Farm", token))[0] == 404
    assert (await post(farm, f"{path}&terminal=Farm", token))[0] == 400
    _, said = await post(farm, f"{path}&areas=1&terminal=FARM", token)
    assert said["shelved_tones"][0]["terminal"] == "Farm"


async def test_a_trend_outlasts_a_restart_and_reaches_a_gateway_that_never_heard_it(farm):
    async def totals(number):
        said = (await farm.get("/v1/limits/trend?area=1&terminal=farm", number)).json
        periods = said["limits"][0]["periods"]
        watched_s, over_s = (sum(p[name] for p in periods) for name in ("watched_s", "over_s"))
        return watched_s, over_s, max((p["largest"] for p in periods), default=None)

    await farm.start(0)
    for count, size in (5, 1), (1, 500), (5, 1), (8, 15):
        await farm.swing(count, size)
    assert await totals(0) == (38, 10, 15)
    await farm.stop()
    await farm.start(0, 1)
    assert await totals(1) == (0, 0, None)
    for gateway in farm.gateways.values():
        await gateway.band_trends.exchange(farm.stores, farm.end + 2 * SPAN_S)
    assert await totals(0) == await totals(1) == (38, 10, 15)
    assert b",Farm,1,15,MW," in (await farm.get("/v1/limits/trend.csv?area=1&terminal=Farm")).body


def test_an_acknowledged_emergency_that_grows_fourfold_must_be_acknowledged_again():
    desk = Desk(FARM)
    desk.run(20, Farm=tone(8, 25))
    (alarm,) = desk.book.active()
    seen = replace(alarm, acknowledged_at=desk.now, acknowledged_by="day")
    desk.book.apply(alarm_event("acknowledged", desk.now, seen))
    assert "escalated Farm emergency" not in desk.run(40, Farm=tone(8, 90))
    assert desk.run(60, Farm=tone(8, 150)).count("escalated Farm emergency") == 1
    assert desk.book.active()[0].acknowledged_at is None


def test_a_tone_on_the_edge_between_two_bands_trips_a_limit():
    edges = (0.1, 0.2), (0.2, 1)
    desk = Desk(
        *(Limit(area=3, terminal="Load", from_hz=a, to_hz=b, emergency=30) for a, b in edges)
    )
    rng = np.random.default_rng(0)
    told = desk.run(120, Load=lambda t: tone(0.2, 150)(t) + rng.normal(0, 3, len(t)))
    assert told[:1] == ["raised Load emergency"]


def test_a_shelved_tone_just_under_the_emergency_limit_loses_its_alert():
    desk = Desk(FARM)
    assert desk.run(20, Farm=tone(8, 17)) == ["raised Farm alert"]
    place = {"area": 1, "terminal": "Farm", "from_hz": 7.9, "to_hz": 8.1}
    desk.book.apply(ShelvedTone(**place, at=desk.now, until=desk.now + 3600, by="day"))
    assert desk.run(40, Farm=tone(8, 17)) == ["shelved Farm alert"]


def test_a_terminals_emergency_is_the_grids_state_beside_a_confirmed_alert():
    desk, shift = Desk(FARM), Shift()
    desk.run(20, Farm=tone(8, 25))
    shift.windows(10, notice("sustained", 0.7, 8))
    alarms = sorted([*shift.book.active(), *desk.book.active()], key=most_pressing_first)
    assert [(each.confirmed, each.level) for each in alarms] == [
        (False, "emergency"),
        (True, "alert"),
    ]
    for evidence in shift.judge.evidence, None:
        assert grid_of(alarms, evidence, shift.book.tracks, [], {}, desk.now).state == "emergency"
