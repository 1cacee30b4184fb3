"""What `up` and `watch` print."""

import asyncio
import socket
import sys
from subprocess import PIPE

import pytest
from support.alarms import book
from support.gateway import PATIENCE_S, until
from support.records import mode, notice, record, withheld

from swingwatch.alarms.alarm import Alarm, Statement, raised, restated
from swingwatch.alarms.rules import Level
from swingwatch.cli import terminal
from swingwatch.cli.terminal import Terminal
from swingwatch.events.lines import COLUMNS, outline
from swingwatch.gateway.follow import Published
from swingwatch.record import EarlierSwing
from tests.gateway.alarms.test_restarts import impatient, receiver  # noqa: F401
from tests.gateway.alarms.test_unrecorded_swings import SWING, cut_off, hear, told  # noqa: F401

END = 1_800_000_000


def show(terminal, *records):
    for each in records:
        terminal.show(Published(each, b"", 1, "", 0.0))


def test_a_healthy_grid_reads_calmly_and_a_blind_monitor_does_not(capsys):
    ambient = record(END, mode(), series="ambient")
    show(
        Terminal(is_json=False),
        record(END),
        record(END, series="ambient", reason="too_uncertain"),
        record(END, notice("oscillating"), reason="disturbance_in_progress"),
        record(END, mode(), mode(0.6, 12), withheld(0.8), notice(confirmed=False)),
        *(ambient, ambient),
        record(END, notice(), reason="too_few_areas", contributing=[0], silent=[1, 2, 3]),
        record(END, mode(damping=9), series="ambient"),
    )
    assert [line[11:] for line in capsys.readouterr().out.splitlines()] == [
        "quiet",
        "disturbance under way",
        "0.25 Hz 8.0% | 0.60 Hz 12.0%  (1 withheld)",
        "ambient: 0.25 Hz 8.0%",
        "no trustworthy estimate: too few areas | 1.13 Hz growing, 3.0 mHz  (3 areas unused)",
    ]


def test_a_revision_is_shown_only_if_it_brings_more_than_finer_figures(capsys):
    versions = record(END, mode()), record(END, mode(damping=8.1), version=2)
    show(Terminal(is_json=False), *versions, record(END, mode(), notice(), version=3))
    assert [line[11:] for line in capsys.readouterr().out.splitlines()] == [
        "0.25 Hz 8.0%",
        "revised: 1.13 Hz growing, 3.0 mHz | 0.25 Hz 8.0%",
    ]


def test_a_crowded_window_keeps_its_dangers_and_counts_the_rest():
    modes = [mode(0.2 + 0.1 * at, 20 - 2 * at) for at in range(10)]
    assert outline(record(END, *modes, notice(hz=1.5), notice("sustained", 1.5)), 70) == (
        "1.50 Hz growing, 3.0 mHz | 1.00 Hz 4.0% | 1.10 Hz 2.0% | 8 more"
    )


def test_an_alarm_is_said_once_and_marks_each_window_until_it_ends(capsys):
    text = "Source: \x1b[2J" + "Sub 2, " * 30
    alarm = Alarm(id="a", kind="growing", level="alert", text=text, raised_at=END, changed_at=END)
    terminal = Terminal(is_json=False)
    for alarms in ([alarm], [alarm], []):
        terminal.show_alarms(alarms)
        show(terminal, record(END))
    printed = capsys.readouterr().out
    assert [printed.count(each) for each in ("ALERT raised", "ALERT  quiet", "ended")] == [1, 2, 1]
    assert "\x1b" not in printed
    assert max(map(len, printed.splitlines())) <= COLUMNS


def test_a_flood_of_unconfirmed_alarms_is_counted_and_hides_no_confirmed_one(capsys):
    common = {"level": "alert", "raised_at": END, "changed_at": END}
    lies = [Alarm(id=str(n), kind="unconfirmed", text="Claimed", **common) for n in range(80)]
    real = Alarm(id="a", kind="growing", text="Real", **common)
    Terminal(is_json=False).show_alarms([*lies, real])
    printed = capsys.readouterr().out
    assert [printed.count(each) for each in ("Claimed", "Real", "changed: 78")] == [2, 1, 1]


@pytest.mark.slow
async def test_watch_shows_an_alarm_from_whichever_gateway_answers(rig):
    await rig.start(1)
    rig.publish(mode(damping=1), count=5)
    arguments = ["-m", "swingwatch", "watch", *(f"--url={url}" for url in rig.urls)]
    watch = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=PIPE)
    try:
        async with asyncio.timeout(PATIENCE_S):
            await watch.stdout.readuntil(b"EMERGENCY raised: ")
            assert b"0.25" in await watch.stdout.readline()
    finally:
        watch.kill()
        await watch.wait()


@pytest.mark.slow
async def test_cl20_watch_prints_an_alarm_that_ended_while_it_was_cut_off(rig, monkeypatch, capsys):
    monkeypatch.setattr(terminal, "ASK_EVERY_S", 0.05)
    rig.publish(count=5)
    await rig.start(0, 1)
    watching = asyncio.create_task(terminal.Terminal(is_json=False).follow_alarms(rig.urls[:1]))
    try:
        await asyncio.sleep(0.3)
        await rig.stop(0)
        rig.publish(notice("growing", amplitude=50), count=10)
        await until(lambda: book(rig, 1).active())
        rig.publish(count=60)
        await until(lambda: not book(rig, 1).active())
        await rig.start(0)
        await rig.settled()
        await asyncio.sleep(1)
    finally:
        watching.cancel()
    assert (await rig.get("/v1/alarms")).json["alarms"]
    assert "1.13 Hz" in capsys.readouterr().out


def test_cl20_an_emergency_that_eased_between_two_polls_is_shown(capsys):
    said = Statement(kind="growing", text="It grows.")
    first = raised(said, Level.ALERT, 1000, [])
    peak = restated("escalated", first.alarm, said, Level.EMERGENCY, 1002)
    eased = restated("eased", peak.alarm, said, Level.ALERT, 1060)
    screen = terminal.Terminal(is_json=False)
    screen.show_alarms([first.alarm])
    screen.show_alarms([eased.alarm], [first, peak, eased])
    words = [" ".join(line.split()[2:4]) for line in capsys.readouterr().out.splitlines()]
    assert words == ["ALERT raised:", "EMERGENCY escalated:", "ALERT eased:"]


def test_za13_an_alarm_that_is_first_seen_as_an_emergency_is_not_dated_at_its_alert(capsys):
    said = Statement(kind="growing", text="It grows.")
    first = raised(said, Level.ALERT, END, [])
    peak = restated("escalated", first.alarm, said, Level.EMERGENCY, END + 38)
    Terminal(is_json=False).show_alarms([peak.alarm])
    assert "08:00:38Z  EMERGENCY" in capsys.readouterr().out


def test_tm21_a_record_for_a_run_of_missed_windows_says_when_the_run_began():
    fields = {"reason": "missed_deadline", "missed_from": 1_800_000_000}
    assert "since 2027-01-15 08:00:00Z" in outline(record(1_801_209_600, **fields), 70)


def test_an_earlier_swing_is_shown_once_with_its_own_time(capsys):
    figures = {"first_end": END - 3600, "last_end": END - 3000, "frequency_hz": 1.13}
    swings = [
        EarlierSwing(area=area, kind=kind, amplitude_mhz=20, **figures)
        for area, kind in enumerate(("oscillating", "sustained", "growing"))
    ]
    versions = (record(END, earlier_swings=swings, version=version) for version in (1, 2))
    show(Terminal(is_json=False), *versions, record(END + 2, earlier_swings=swings[:1]))
    assert [line[11:] for line in capsys.readouterr().out.splitlines()] == [
        "quiet",
        "earlier, by area 2 alone: 1.13 Hz growing, 20.0 mHz, from 2027-01-15 07:00:00Z (+1)",
        "quiet",
    ]


async def until_printed(capsys, words):
    printed = []
    await until(lambda: printed.append(capsys.readouterr().out) or words in "".join(printed))
    return "".join(printed)


async def test_ot9_watch_prints_the_alarms_of_an_outage(rig, told, monkeypatch, capsys):  # noqa: F811
    monkeypatch.setattr(terminal, "ASK_EVERY_S", 0.02)
    await cut_off(rig, 0, 1)
    watching = asyncio.create_task(terminal.Terminal(is_json=False).follow_alarms(rig.urls))
    try:
        await hear(rig, SWING)
        assert "No records" in await until_printed(capsys, "EMERGENCY raised: Unrecorded.")
    finally:
        watching.cancel()


async def test_ot10_a_gateway_that_hangs_holds_up_no_alarm(rig, monkeypatch, capsys):
    monkeypatch.setattr("swingwatch.gateway.follow.SILENCE_S", 3600)
    rig.publish(SWING, count=5)
    await rig.start(0)
    await rig.settled()
    with socket.create_server(("127.0.0.1", 0)) as hung:
        urls = [f"http://127.0.0.1:{hung.getsockname()[1]}", rig.urls[0]]
        watching = asyncio.create_task(terminal.Terminal(is_json=False).follow_alarms(urls))
        try:
            assert "0.70 Hz" in await until_printed(capsys, "EMERGENCY raised")
        finally:
            watching.cancel()


def test_uw26_an_alarm_that_is_already_up_is_shown_with_the_time_of_its_rise(capsys):
    said = Statement(kind="growing", text="It grows.")
    later = restated("updated", raised(said, Level.ALERT, 1000, []).alarm, said, Level.ALERT, 1060)
    terminal.Terminal(is_json=False).show_alarms([later.alarm])
    assert "1000 s  ALERT raised" in capsys.readouterr().out
