"""A late report raises the alarm that it would have raised on time, and its windows point to it."""

import csv
import io
import math
import random

import msgspec
import pytest
from support.alarms import Shift
from support.gateway import until
from support.records import record

from bench.notices.cluster import fit_of
from swingwatch.alarms.judge import alarm_events
from swingwatch.alarms.rules import Level
from swingwatch.alarms.wording import BY_PEAKS
from swingwatch.config import GatewaySettings
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.model import GROWING, SUSTAINED
from swingwatch.estimator.report import LocalEstimates, encode_report
from swingwatch.events import find_events
from swingwatch.events.earlier import LISTINGS_OF_AN_AREA, EarlierSwings
from swingwatch.protocol.messages import OldSwing, Receipt
from swingwatch.protocol.owed import Owed, Receipts
from swingwatch.record import Claim, LateWindow
from tests.gateway.alarms.test_earlier import entry, listing

FIRST, HOSTILE, AREAS = 10_000, 1, range(4)


def records_of(swings, delays_s):
    """`swings[area][end]` is (Hz, mHz, kind), or a list. The reports of an area that has a delay go
    the whole way of an old swing: from its debts, over the wire, to a later record."""
    owed, receipts, records = {area: Owed() for area in delays_s}, Receipts(), []
    last = max(end for own in swings.values() for end in own)
    end = FIRST
    while end < last + max(delays_s.values(), default=0) + 200:
        said = {area: own[end] for area, own in swings.items() if end in own}
        said = {area: own if isinstance(own, list) else [own] for area, own in said.items()}
        reports = {area: encode_report(fit_of(own)) for area, own in said.items()}
        for area in reports.keys() & owed.keys():
            owed[area].add(end, True, reports.pop(area))
            owed[area].settle(Receipt([], None, [(end, True)]))
        for area in (area for area in owed if end > last + delays_s[area]):
            sent = msgspec.msgpack.encode(owed[area].old_swing(end))
            receipts.heard(area, msgspec.msgpack.decode(sent, type=OldSwing | None))
        notices = (
            list_notices(LocalEstimates.read(AREAS, reports), AREAS, HOSTILE) if reports else []
        )
        carried = receipts.to_carry(end)
        records.append(record(end, *notices, earlier_swings=carried, hostile_budget=HOSTILE))
        receipts.published(records[-1])
        for area, receipt in receipts.take().items():
            owed[area].settle(receipt)
        is_idle = last + 100 < end < last + min(delays_s.values(), default=0)
        end += 2 if not is_idle else 2 * math.ceil((last + min(delays_s.values()) - end) / 2)
    return records


def outcome(records):
    """The highest level of a confirmed alarm and of any, and the events' sizes."""
    alarms = [each.alarm for each in alarm_events(records, GatewaySettings(), {})]
    alarms = [each for each in alarms if each.frequency_hz]
    events = find_events(records)
    return (
        max((each.rank for each in alarms if each.confirmed), default=0),
        max((each.rank for each in alarms), default=0),
        max((each.confirmed_mhz for each in events if each.confirmed), default=None),
        max((each.peak_mhz for each in events), default=None),
    )


def tone(*stages, kind=SUSTAINED):
    """Each stage is a count of windows and their size."""
    sizes = [mhz for count, mhz in stages for _ in range(count)]
    return {FIRST + 2 * n: (0.7, mhz, kind) for n, mhz in enumerate(sizes) if mhz}


def test_a_fault_during_an_alert_makes_no_emergency_afterwards():
    """ZR1."""
    swings = dict.fromkeys([0, 1], tone((10, 9), (3, 36), (10, 9)))
    assert outcome(records_of(swings, {0: 700, 1: 700})) == outcome(records_of(swings, {}))
    assert outcome(records_of(swings, {}))[0] == Level.ALERT


def test_an_alarm_says_so_if_it_goes_by_peaks_alone():
    """What is left of ZR1."""
    shift, swings = Shift(), dict.fromkeys([0, 1], tone((10, 36)))
    listing(shift, entry(7), entry(8))
    assert shift.book.active()[0].text.endswith(BY_PEAKS)
    changes = list(alarm_events(records_of(swings, {0: 700, 1: 700}), GatewaySettings(), {}))
    assert changes and not any(BY_PEAKS in each.alarm.text for each in changes)


def test_the_gap_between_two_brief_reports_counts_for_nothing():
    """AL63."""
    swings = {0: tone((1, 8), (8, 0), (1, 8))}
    assert outcome(records_of(swings, {0: 700})) == outcome(records_of(swings, {}))
    unbroken = {0: tone((10, 8))}
    assert outcome(records_of(swings, {}))[1] < outcome(records_of(unbroken, {0: 700}))[1]


@pytest.mark.parametrize(("late_mhz", "events"), [(6, [9]), (30, [30])])
def test_a_late_witness_confirms_a_swing_again_only_at_a_larger_size(late_mhz, events):
    swings = {area: tone((10, mhz)) for area, mhz in enumerate([9, 40, late_mhz])}
    found = find_events(records_of(swings, {2: 3000}))
    assert sorted(each.confirmed_mhz for each in found if each.confirmed) == events


def with_harmonic(hz, mhz):
    return {end: [own, (hz, mhz, SUSTAINED)] for end, own in tone((12, 200)).items()}


@pytest.mark.parametrize("areas", [[0], [0, 1]])
@pytest.mark.parametrize(("hz", "alarms"), [(1.4, 1), (1.55, 2)])
def test_a_late_harmonic_has_no_alarm_of_its_own(areas, hz, alarms):
    swings = dict.fromkeys(areas, with_harmonic(hz, 9))
    for delays_s in {}, dict.fromkeys(areas, 700):
        changes = alarm_events(records_of(swings, delays_s), GatewaySettings(), {})
        assert len({e.alarm.frequency_hz for e in changes if e.alarm.frequency_hz}) == alarms


@pytest.mark.parametrize(("hz", "mhz", "alarms"), [(1.2, 9, 1), (1.05, 9, 2), (1.2, 30, 2)])
def test_nj16_a_late_periodic_load_has_one_alarm_that_lists_its_harmonics(hz, mhz, alarms):
    """A swing that is no multiple, or is large, still has its own."""
    load = {FIRST + 2 * n: [(0.3, 40, SUSTAINED), (hz, mhz, SUSTAINED)] for n in range(14)}
    for delays_s in {}, {0: 700, 1: 700}:
        records = records_of({0: load, 1: load}, delays_s)
        changes = alarm_events(records, GatewaySettings(), {})
        last = {e.alarm.id: e.alarm for e in changes if e.alarm.frequency_hz}.values()
        assert len(last) == alarms
        assert any(hz in (each.frequency_hz, *each.harmonics_hz) for each in last)


def test_a_liar_cannot_raise_a_confirmed_earlier_swing_again():
    shift = Shift()
    assert listing(shift, entry(1, mhz=60), entry(2, mhz=50)) == ["raised sustained emergency"]
    for mhz in 50, 55, 9000:
        shift.windows(70, hostile_budget=1)
        for alarm in list(shift.book.alarms.values()):
            del shift.book.alarms[alarm.id]  # as once it is acknowledged
        assert not any("emergency" in each for each in listing(shift, entry(2, mhz=mhz)))


def drawn(seed):
    chance, swings = random.Random(seed), {}
    kind = chance.choice([SUSTAINED, SUSTAINED, GROWING])
    stages = [(chance.randint(1, 12), chance.choice([0, 3, 9, 16, 36])) for _ in range(5)]
    stages.append((1, 9))
    for area in chance.sample(AREAS, chance.randint(1, 4)):
        share, lag = chance.uniform(0.4, 1.4), (chance.randint(0, 4), 0)
        swings[area] = tone(lag, *((count, mhz * share) for count, mhz in stages), kind=kind)
    late = chance.sample(sorted(swings), chance.randint(1, len(swings)))
    base_s = chance.choice([2, 700, 3400])
    return swings, {area: base_s + chance.choice([0, 20, 200]) for area in late}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20))
def test_any_delay_up_to_an_hour_leaves_the_levels_and_sizes_of_the_prompt_run(seed):
    swings, delays_s = drawn(seed)
    (*late, late_peak), (*prompt, peak) = (outcome(records_of(swings, d)) for d in (delays_s, {}))
    # One area's lone windows just after an event add to its peak if they are late.
    loudest = max(mhz for own in swings.values() for _, mhz, _ in own.values())
    assert late == prompt and (late_peak == peak or peak < late_peak < loudest + 0.01)


@pytest.mark.parametrize(
    "window",
    [
        LateWindow(98, Claim(0, 0.7, 9)),
        LateWindow(100, Claim(3, 0.7, 9)),
        LateWindow(100, Claim(0, 1.7, 9)),
        LateWindow(100, Claim(0, 0.7, math.nan)),
        LateWindow(100, Claim(0, 0.7, 9, -1)),
        LateWindow(100, Claim(0, 0.7, 9), math.inf),
    ],
)
def test_an_old_swing_with_a_window_that_is_not_its_own_is_malformed(window):
    sent = msgspec.msgpack.encode([100, 104, "sustained", 0.7, 9, None, None, None, [window]])
    with pytest.raises(msgspec.DecodeError):
        msgspec.msgpack.decode(sent, type=OldSwing)


def test_the_receipt_of_a_leader_that_knows_no_windows_settles_a_swing():
    area = Owed()
    area.add(100, True, encode_report(fit_of([(0.7, 9, SUSTAINED)])))
    area.settle(Receipt([], msgspec.structs.replace(area.old_swing(9000), windows=())))
    assert area.old_swing(9000) is None


async def test_every_view_of_a_window_points_to_the_swing_that_a_later_record_lists(rig):
    """PC7 and TM24."""
    rig.publish(count=4)
    end = rig.end - 2
    rig.publish(earlier_swings=[entry(2, end - 2, end)])
    await rig.start(0)
    await rig.settled()
    await until(lambda: rig.gateways[0].events.listed_later(0, end))
    span = f"from={end}&to={end}"
    lookup = await rig.get(f"/v1/windows/{end}")
    assert lookup.headers["Listed-Later"] == f"/v1/windows?series=window&{span}"
    (listed,) = (await rig.get(lookup.headers["Listed-Later"])).json["listed_later"]
    assert (listed["area"], listed["amplitude_mhz"], listed["listed_in"]) == (2, 200, rig.end)
    assert (await rig.get("/v1/trend")).json["listed_later"] == [listed]
    rows = csv.DictReader(io.StringIO((await rig.get(f"/v1/export.csv?{span}")).body.decode()))
    assert [(row["kind"], row["listed_in"]) for row in rows] == [("sustained", str(rig.end))]
    assert "Listed-Later" not in (await rig.get(f"/v1/windows/{end + 2}")).headers


async def test_a_gateway_that_has_not_read_the_later_records_says_that_it_cannot_tell(rig):
    rig.publish(count=4)
    await rig.start(0)
    await rig.settled()
    rig.gateways[0].feed.found = msgspec.structs.replace(rig.shared.head, sequence=99)
    assert (await rig.get(f"/v1/windows/{rig.end}")).headers["Listed-Later"] == "unknown"
    assert (await rig.get(f"/v1/windows?from=0&to={rig.end}")).json["listed_later"] is None


def test_neither_liars_nor_healthy_swings_push_out_an_areas_warning():
    swings = EarlierSwings()
    swings.add(record(9100, earlier_swings=[entry(7)]), 0, 0)
    for end in range(10_000, 10_000 + 200 * LISTINGS_OF_AN_AREA, 100):
        others = [entry(1, end, end), entry(7, end, end, "oscillating")]
        swings.add(record(end + 2, earlier_swings=others), 0, 0)
    assert [each.area for each in swings.listed_later(9000, 9000)] == [7]
    assert len(swings.listed_later(0, 10**6)) == 2 * LISTINGS_OF_AN_AREA + 1
