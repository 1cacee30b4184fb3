"""No old swing of a liar hides, invents or prolongs a confirmed alarm, or buys unbounded work."""

import random
from collections import Counter
from itertools import count

import msgspec
import pytest
from support.alarms import Shift

from swingwatch.alarms import findings
from swingwatch.estimator.certify.notices import notices_of_claims
from swingwatch.events import Tracker, earlier, find_events
from swingwatch.protocol.messages import MAX_LATE_WINDOWS
from swingwatch.protocol.owed import MAX_CARRIED
from swingwatch.record import Claim, EarlierSwing, LateWindow
from tests.gateway.alarms.test_earlier import entry, listing

LIAR, ENDS = 9, range(9000, 9030, 2)
EMERGENCY = "raised sustained emergency", "escalated sustained emergency"


def claim(area, hz=0.7, mhz=80.0, odds=None):
    return Claim(area, hz, mhz, over_ambient=mhz, log_odds=odds)


def told(area, ends=ENDS, hz=0.7, mhz=80.0, odds=None, kind="sustained"):
    windows = tuple(LateWindow(end, claim(area, hz, mhz, odds)) for end in ends)
    figures = {"kind": kind, "frequency_hz": hz, "amplitude_mhz": mhz, "windows": windows}
    return EarlierSwing(area=area, first_end=min(ends), last_end=max(ends), **figures)


def on_time(shift, *claims, hostile=1):
    notices = notices_of_claims([("sustained", each, None) for each in claims], hostile)
    return shift.windows(1, *notices, hostile_budget=hostile)


def confirmed(shift):
    return [each for each in shift.book.alarms.values() if each.confirmed]


def has_emergency(said):
    return any(each in EMERGENCY for each in said)


@pytest.mark.parametrize("honest_mhz", [80, 60])
def test_nl3_a_window_that_a_liar_confirmed_without_an_alarm_still_raises_one(honest_mhz):
    shift = Shift()
    listing(shift, told(0, odds=9))
    listing(shift, told(LIAR, ENDS[7:8]))
    assert not confirmed(shift)
    assert has_emergency(listing(shift, told(1, ENDS[7:8], mhz=honest_mhz, odds=9)))


def test_nl3_so_does_one_that_a_liar_confirmed_on_time():
    shift = Shift()
    on_time(shift, claim(0, odds=9), claim(LIAR, mhz=200))
    end = shift.end
    shift.windows(400, hostile_budget=1)
    assert not confirmed(shift)
    assert has_emergency(listing(shift, told(1, [end], odds=9)))


def test_nl3_windows_that_a_liar_confirmed_partly_late_and_partly_on_time_were_not_told():
    shift, ends = Shift(), range(10_002, 10_014, 2)
    for _ in ends[:3]:
        on_time(shift, claim(0))
    notices = notices_of_claims([("sustained", claim(0), None)], 1)
    shift.windows(1, *notices, earlier_swings=[told(LIAR, ends[:3])], hostile_budget=1)
    for _ in range(2):
        on_time(shift, claim(0), claim(LIAR))
    shift.windows(400, hostile_budget=1)
    assert not confirmed(shift)
    assert has_emergency(listing(shift, told(1, ends)))


def test_nl4_a_liar_cannot_lead_its_swing_to_an_honest_one_in_small_steps():
    shift = Shift()
    listing(shift, told(0))
    listing(shift, told(LIAR, hz=0.3, mhz=100))
    for step in range(1, 15):
        listing(shift, told(LIAR, ENDS[7:8], hz=0.3 + 0.028 * step, mhz=1))
    events = shift.judge.evidence.tracker.unsettled()
    assert not confirmed(shift) and not any(each.confirmed for each in events)


def test_a_liar_cannot_join_two_honest_swings_under_one_alarm():
    shift = Shift()
    honest = [told(area, hz=hz) for area, hz in enumerate([0.7, 0.7, 0.76, 0.76])]
    listing(shift, *honest, told(LIAR, hz=0.725), told(LIAR - 1, hz=0.735), hostile=1)
    for hz in 0.7, 0.76:
        assert any(abs(each.frequency_hz - hz) <= 0.03 for each in confirmed(shift))


def test_a_liar_cannot_keep_a_confirmed_earlier_alarm_up():
    shift = Shift()
    listing(shift, told(0), told(LIAR, mhz=40))
    assert any(each.confirmed for each in shift.book.active())
    for step in range(1, 65):
        listing(shift, told(LIAR, mhz=40 + step / 10))
    assert not any(each.confirmed for each in shift.book.active())


def test_a_revision_of_the_record_that_lists_a_swing_leaves_its_alarm_up():
    shift, records = Shift(), []
    shift.judge.see = lambda seen, age_s, see=shift.judge.see: records.append(seen) or see(seen)
    listing(shift, told(0), told(1))
    assert shift.see(msgspec.structs.replace(records[0], version=2)) == []


def test_an_areas_healthy_swings_do_not_push_out_its_warning_before_a_witness_comes():
    shift = Shift()
    listing(shift, told(0))
    for first in range(5000, 6200, 30):
        listing(shift, told(0, range(first, first + 30, 2), mhz=1, kind="oscillating"))
    assert has_emergency(listing(shift, told(1)))


@pytest.mark.parametrize("order", [1, -1])
def test_long_entries_with_no_windows_confirm_their_overlap_in_either_order(order):
    shift = Shift()
    for each in [entry(1, 2000, 6000), entry(2, 4000, 8000)][::order]:
        listing(shift, each)
    shift.windows(3, hostile_budget=1)
    assert [each.earlier_ends for each in confirmed(shift)] == [(4000, 6000)]


def lies(area, chance, ends):
    """Each is costly in another way: far apart, beside a slower swing, or with no windows."""
    for kind in "growing", "sustained", "poorly_damped":
        yield from (entry(area, 0, ends[-1], kind, hz, mhz) for hz, mhz in [(0.35, 500), (0.7, 30)])
    for step in count():
        gap = chance.choice([1, 10, 30])
        own = ends[chance.randrange(gap + 1) :: gap][:MAX_LATE_WINDOWS]
        hz, mhz = chance.choice([(0.35, 500), (0.7, 30), (chance.uniform(0.62, 0.78), 30)])
        yield told(area, own, hz, mhz + step / 100, kind=chance.choice(["sustained", "growing"]))


def attacked(hostile, seed):
    """A shift in which one honest area has swung for 15 minutes, and the entries of each record."""
    shift, chance, ends = Shift(), random.Random(seed), range(8000, 8900, 2)
    for first in range(0, len(ends), MAX_LATE_WINDOWS):
        listing(shift, told(0, ends[first:][:MAX_LATE_WINDOWS], mhz=9), hostile=hostile)
    liars = [lies(1000 + area, chance, ends) for area in range(hostile)]
    in_turn = (next(liars[turn % hostile]) for turn in count())
    return shift, ([next(in_turn) for _ in range(min(hostile, MAX_CARRIED))] for _ in count())


@pytest.mark.slow
@pytest.mark.parametrize("hostile", [5, 20])
def test_nl5_the_work_for_a_record_is_bounded_and_honest_areas_get_their_turn(hostile, monkeypatch):
    (shift, entries), work = attacked(hostile, seed=1), Counter()
    weigh, confirm = findings.Claims._weighed, earlier.notices_of_claims
    monkeypatch.setattr(findings.Claims, "_weighed", lambda *a: work.update(own=1) or weigh(*a))
    monkeypatch.setattr(
        earlier, "notices_of_claims", lambda c, f: work.update(claims=len(c)) or confirm(c, f)
    )
    for _ in range(12):
        work.clear()
        listing(shift, *next(entries), hostile=hostile)
        assert work["claims"] < 1.5 * earlier.BUDGET and work["own"] < 100 * hostile + 1000
    assert work["claims"] and shift.judge.evidence.tracker.earlier.turns.waiting
    honest = [told(area, hz=1.3) for area in range(1, hostile + 2)]
    for each in honest[:1], honest[1:], [], []:
        listing(shift, *each, *next(entries)[len(each) :], hostile=hostile)
    assert any(each.frequency_hz == 1.3 and each.level == "emergency" for each in confirmed(shift))


def test_windows_that_wait_for_their_turn_are_in_a_saved_tracker(monkeypatch):
    shift, records = Shift(), []
    monkeypatch.setattr(earlier, "BUDGET", 20)
    shift.judge.see = lambda seen, age_s: records.append(seen)
    listing(shift, told(0), told(1))
    shift.windows(20, hostile_budget=1)
    tracker, waited = Tracker(), 0
    for each in records:
        tracker.add(each)
        tracker = msgspec.msgpack.decode(msgspec.msgpack.encode(tracker), type=Tracker)
        waited += bool(tracker.earlier.turns.waiting)
    (event,) = tracker.unsettled()
    assert waited > 3 and [event] == find_events(records)
    assert (event.start, event.end, event.confirmed_mhz) == (ENDS[0], ENDS[-1], 80)


def test_the_last_windows_of_an_entry_do_not_wait_until_all_areas_have_told_it(monkeypatch):
    monkeypatch.setattr(earlier, "BUDGET", 100)
    shift = Shift()
    for first in range(0, 80, 10):
        entries = [told(area, mhz=3) for area in range(first, first + 10)]
        for each in entries:
            each.windows = (*each.windows[:10], *told(each.area, ENDS[10:]).windows)
        if has_emergency(listing(shift, *entries, hostile=9)):
            return
    pytest.fail("it is still unconfirmed")


def story(seed):
    """Two liars echo parts of what honest areas tell of two swings, beside them or at another size,
    kind or odds. Returns the honest entries, and all entries in the order in which they come."""
    chance, honest, false = random.Random(seed), [], []
    for hz in chance.sample([0.35, 0.7, 0.78, 1.1], 2):
        ends = ENDS[chance.randrange(12) :][: chance.choice([1, 3, 6, 15])]
        mhz, odds = chance.choice([3, 9, 30, 80]), chance.choice([None, 9])
        kind = chance.choice(["sustained", "growing"])
        for area in chance.sample(range(6), chance.randint(1, 5)):
            own_hz, own_mhz = hz + chance.uniform(-0.004, 0.004), mhz * chance.uniform(0.6, 1.4)
            honest.append(told(area, ends, own_hz, own_mhz, odds, kind))
    for _ in range(12):
        like = chance.choice(honest)
        ends = [each.end for each in like.windows][chance.randrange(len(like.windows)) :]
        hz = like.frequency_hz * chance.choice([1, 1, 0.5]) + chance.uniform(-0.035, 0.035)
        figures = chance.choice([1, 9, like.amplitude_mhz, 900]), chance.choice([None, 9])
        kind, count = (
            chance.choice(["sustained", "growing", "poorly_damped"]),
            chance.randint(1, 15),
        )
        false += [told(area, ends[:count], hz, *figures, kind) for area in (LIAR, LIAR - 1)]
    return honest, chance.sample(honest + false, len(honest + false))


def confirmed_by(entries):
    shift, said = Shift(), []
    for each in entries:
        listing(shift, each, hostile=2)
        said += [alarm for alarm in shift.book.active() if alarm.confirmed]
    return said


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_liars_neither_lower_nor_invent_a_confirmed_earlier_alarm(seed):
    honest, mixed = story(seed)
    alarms = confirmed_by(mixed)
    for due in confirmed_by(each for each in mixed if each in honest):
        near = (each for each in alarms if abs(each.frequency_hz - due.frequency_hz) <= 0.05)
        assert any(each.rank >= due.rank for each in near)
    for alarm in alarms:
        near = (each for each in honest if abs(each.frequency_hz - alarm.frequency_hz) <= 0.05)
        assert any(each.amplitude_mhz + 0.001 >= alarm.amplitude_mhz for each in near)
