"""P6 and P7 from the areas' reports to the alarms. Of 100 areas, 0 to 9 may lie."""

import random

import msgspec
import numpy as np
import pytest
from support.estimates import verdict_of

from swingwatch.alarms.alarm import Statement, ended, raised
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.alarms.rules import ROOM_OF_AN_AREA, Level
from swingwatch.config import GatewaySettings
from swingwatch.estimator.area.ambient.votes import MeasuredPoles
from swingwatch.estimator.model import GROWING, OSCILLATING, SUSTAINED, SWING, LocalFit
from swingwatch.gateway.alarms import log
from swingwatch.gateway.alarms.snapshot import unpacked
from swingwatch.ledger.events import MAX_EVENT_BYTES, LoggedEvent
from swingwatch.record import Window

AREAS, HOSTILE = 100, 10
LIARS = range(HOSTILE)


def reporting(*swings, vote=None):
    """A swing is Hz, mHz and a kind. A vote is Hz, damping, its error and mHz."""
    rows = [
        (hz, 0.05, mhz, np.nan, np.nan, 2 * mhz, 0, np.nan, kind, np.nan, np.nan)
        for hz, mhz, kind in swings
    ]
    if vote is None:
        return LocalFit("quiet", swings=np.array(rows, SWING))
    modes = np.array([(*vote, 0.0, 1.0)])
    return LocalFit("ringdown", modes, MeasuredPoles(modes), np.array(rows, SWING))


def all_of(areas, *swings, vote=None):
    return dict.fromkeys(areas, reporting(*swings, vote=vote))


class Watch:
    def __init__(self):
        self.end, self.gateway = 1000, UnattendedAlarms(GatewaySettings(), {})

    def windows(self, count, reports):
        """An area that is not listed is quiet, and one that reports None is silent."""
        heard = {area: own for area, own in (all_of(range(AREAS)) | reports).items() if own}
        verdict, events = verdict_of(heard, HOSTILE, roster=list(range(AREAS))), []
        for _ in range(count):
            self.end += 2
            events += self.gateway.add(verdict.as_record(Window(self.end - 20, self.end)))
        return events

    def up(self, confirmed):
        return [alarm for alarm in self.gateway.book.active() if alarm.confirmed == confirmed]


@pytest.mark.slow
def test_liars_who_come_and_go_keep_few_alarms_up_and_delay_no_real_one():
    watch, chance = Watch(), random.Random(0)
    for _ in range(40):
        hz = {area: [chance.uniform(0.1, 4) for _ in range(4)] for area in LIARS}
        watch.windows(4, {a: reporting(*((own, 30, SUSTAINED) for own in hz[a])) for a in LIARS})
        assert len(watch.up(False)) <= HOSTILE * ROOM_OF_AN_AREA and not watch.up(True)
    watch.windows(2, all_of(range(40, 80), (0.5, 80, GROWING)))
    assert [alarm.level for alarm in watch.up(True)] == ["emergency"]


def test_liars_who_have_a_small_mode_withheld_do_not_hide_its_low_damping():
    votes = {area: (0.5, 1.5 + 0.025 * (area - 10), 0.2, 2) for area in range(10, 31)}
    honest = {area: reporting((0.5, 2, OSCILLATING), vote=vote) for area, vote in votes.items()}
    for lies in ({}, all_of(LIARS, vote=(0.5, 60, 0.2, 2))):
        watch = Watch()
        watch.windows(5, honest | lies)
        assert [alarm.kind for alarm in watch.up(True)] in (["low_damping"], ["withheld"])


@pytest.mark.slow
async def test_the_fullest_book_fits_an_entry_of_the_log():
    class Events(list):
        async def add(self, key, value, **_):
            self.append(LoggedEvent(len(self) + 1, key, value))
            return self[-1]

        async def after(self, position, **_):
            return self[position:]

    chance, events = random.Random(0), Events()
    alarms = log.AlarmLog(events, "gateway-0", has_webhook=True)
    for number in range(2 * log.OWED_IN_SNAPSHOT + log.SNAPSHOT_EVERY):
        areas = chance.sample(range(1000), 100)
        said = Statement(kind="unconfirmed", text=chance.randbytes(60).hex(), areas=areas)
        change = raised(said, Level.ALERT, number, ())
        change.alarm.area_levels = {area: chance.choice(["advisory", "alert"]) for area in areas}
        hz = chance.uniform(0.1, 5)
        change.alarm.area_hz = {a: round(hz + chance.uniform(-0.03, 0.03), 5) for a in areas}
        change.alarm.area_grew_at = {a: 1_799_000_000 + 2 * chance.randrange(60) for a in areas}
        changes = [ended("cleared", change.alarm, number) if number > 200 else change]
        if (
            number == 2 * log.SNAPSHOT_EVERY
        ):  # this entry has the book, and many changes are waiting
            changes = [ended("cleared", change.alarm, number + n) for n in range(log.MOST_CHANGES)]
            book = alarms.book.copy()
        await alarms.commit(lambda _: changes.pop() if changes else None)  # noqa: B023
    assert len(msgspec.json.encode(alarms.book)) > MAX_EVENT_BYTES
    assert max(len(event.value) for event in events) < MAX_EVENT_BYTES
    page = msgspec.json.decode(events[2 * log.SNAPSHOT_EVERY].value, type=log.Page)
    snapshot = unpacked(page.packed_book_before, page.packed_area_figures)
    book.owe_at_most(log.OWED_IN_SNAPSHOT)
    assert len(snapshot.owed) == log.OWED_IN_SNAPSHOT
    assert msgspec.json.encode(snapshot) == msgspec.json.encode(book)


def test_one_honest_vote_for_good_damping_confirms_no_alarm():
    watch = Watch()
    honest = all_of([50], (0.5, 25, OSCILLATING), vote=(0.5, 9, 0.2, 25))
    assert watch.windows(20, honest | all_of(LIARS, vote=(0.5, -5, 0.1, 25))) == []


def test_a_confirmed_alarm_takes_no_size_from_areas_that_call_the_swing_healthy():
    healthy = all_of(range(20, 70), (0.5, 40, OSCILLATING))
    assert Watch().windows(20, healthy | all_of([90, *LIARS], (0.5, 1, SUSTAINED))) == []


def test_liars_to_each_side_cannot_unconfirm_an_alarm():
    watch, hz = Watch(), np.linspace(0.496, 0.504, 2 * HOSTILE - 2)
    honest = {20 + place: reporting((own, 80, GROWING)) for place, own in enumerate(hz)}
    watch.windows(
        2, honest | all_of(LIARS, *[(0.4749, 1, OSCILLATING), (0.5251, 1, OSCILLATING)] * 2)
    )
    assert [(alarm.kind, alarm.level) for alarm in watch.up(True)] == [("growing", "emergency")]


def test_liars_who_pull_its_frequency_cannot_clear_the_alarm_of_a_swing_that_goes_on():
    watch, honest, events = Watch(), all_of(range(20, 60), (0.5, 80, SUSTAINED)), []
    for hz in (0.476, 0.524, 0.476):
        events += watch.windows(20, honest | all_of(LIARS, *[(hz, 90, SUSTAINED)] * 4))
    assert [each.event for each in events if each.alarm.confirmed] == ["raised"]


def test_a_liar_cannot_use_up_an_honest_areas_room():
    watch, hums = Watch(), [(3.0, 6, SUSTAINED), (2.0, 6, SUSTAINED)]
    lie = all_of([0], (3.0, 30, SUSTAINED), (2.0, 30, SUSTAINED))
    watch.windows(10, lie | all_of([50], *hums))
    (event,) = watch.windows(4, lie | all_of([50], *hums, (1.13, 200, GROWING)))
    assert (event.alarm.level, event.alarm.areas) == ("alert", [50])
    assert "Growing oscillation: 1.13 Hz, 200.0 mHz" in event.alarm.text


def test_silence_does_not_clear_a_confirmed_alarm_though_a_liar_claimed_to_be_loudest():
    watch, swinging = Watch(), all_of(range(20, 35), (0.5, 80, GROWING))
    watch.windows(5, swinging | all_of([0], (0.5, 81, GROWING)))
    assert [each.alarm.kind for each in watch.windows(100, dict.fromkeys(swinging))] == ["unseen"]
    assert [each.event for each in watch.windows(3, {})] == ["cleared"]


def test_silence_does_not_clear_an_unconfirmed_alarm_even_if_liars_had_confirmed_it():
    for lies in ({}, all_of(LIARS, (1.13, 200, GROWING))):
        watch = Watch()
        watch.windows(10, lies | all_of([50], (1.13, 200, GROWING)))
        watch.windows(100, {50: None})
        assert [(alarm.areas, alarm.level) for alarm in watch.up(False)] == [([50], "alert")]
        assert [each.event for each in watch.windows(3, {})] == ["cleared"]


def test_liars_who_fall_silent_cannot_keep_a_confirmed_alarm_up():
    watch = Watch()
    watch.windows(10, all_of([*LIARS, *range(20, 40)], (0.5, 80, GROWING)))
    assert [each.event for each in watch.windows(20, dict.fromkeys(LIARS))] == ["cleared"]
