"""Recomputing a record from simulated samples that went through real stores."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from scipy.signal import lfilter
from support import pmu
from support.archive import eventually, open_rig

from bench.ambient.paced import link
from swingwatch.archive.batch import Mark
from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.estimator.area.conditioning import condition
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import ESTIMATOR, LocalFit
from swingwatch.estimator.turns import Turns, age_of, confirmed
from swingwatch.nodes.area_ambient import AreaAmbient
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.offline.audit import Estimate, audit_record, compare
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.raw import UNCONFIRMED, UNREADABLE, Ruling
from swingwatch.phasor.streams import Taken
from swingwatch.protocol.messages import Subject
from swingwatch.record import Notice, Solver, Window

AREAS = 6


def ringdown(rig, area, start_s, end_s, damping=0.04, rate=30):
    times_s, sensors = np.arange(start_s * rate, end_s * rate) / rate, pmu.configuration(4, rate)
    turn = 2 * np.pi * 0.4 * times_s
    noise = np.random.default_rng([area, start_s]).normal(0, 1e-4, (4, len(times_s)))
    hz = 60 + 0.1 * np.exp(-damping * turn) * np.cos(turn + area) + noise
    frames = pmu.frames(sensors, start_s, end_s, rig.origin_s, frequency_hz=hz)
    return pmu.run_of(sensors, frames)


async def publish(rig, old_areas=0):
    """Version 1 is fitted before a second, slower stream arrives, and version 2 after."""
    end, fits = rig.origin_s + 28, {1: {}, 2: {}}
    for area in range(AREAS):
        buffer, shipper = SampleBuffer(100), rig.shipper(area)
        second_stream = replace(ringdown(rig, area, 0, 28, 0.09), stream="b", arrival_s=end + 5)
        for version, run in enumerate([ringdown(rig, area, 0, 28), second_stream], 1):
            buffer.add(run)
            shipper.add(run)
            shipper.mark(end, version, run.arrival_s, ESTIMATOR - (area < old_areas))
            fits[version][area] = Participant(fit_window(buffer.samples(end - 28, end)))
        await rig.deliver(area)
        await eventually(lambda area=area: rig.ranges(area))
    window = Window(end - 20, end)
    verdicts = [solve_in_process("window", range(AREAS), 1, fits[version]) for version in fits]
    return [replace(v.as_record(window), version=n) for n, v in enumerate(verdicts, 1)]


@pytest.mark.slow
async def test_each_version_is_recomputed_from_the_samples_that_it_used(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 2
        rig.start()
        await rig.settled()
        first, second = await publish(rig)
        assert abs(first.modes[0].damping_pct - 4) < 0.2
        assert first.modes != second.modes
        for record in (first, second):
            audit = await audit_record(rig.archive, record)
            assert (audit.areas_replayed, audit.recomputed_reason) == (AREAS, record.reason)
            assert [m.recomputed for m in audit.modes] == [m.published for m in audit.modes]

        for change in ({"damping_pct": 5.3}, {"frequency_hz": 0.425}, {"frequency_hz": 0.9}):
            forged = replace(first, modes=[replace(first.modes[0], **change)])
            assert not (await audit_record(rig.archive, forged)).agrees

        await rig.lose(10, area=3)
        audit = await audit_record(rig.archive, first)
        assert audit.agrees and audit.conclusive and list(audit.areas_left_out) == [3]
        assert not (await audit_record(rig.archive, first, without=[0])).conclusive


@pytest.mark.slow
async def test_each_pair_is_recomputed_from_the_half_that_reported(tmp_path, monkeypatch):
    """The other half stores other samples and marks, and some for a time that this one missed."""
    async with open_rig(tmp_path, monkeypatch, AREAS, standbys=True) as rig:
        rig.origin_s -= rig.origin_s % 2
        rig.start()
        await rig.settled()
        end, fits, standbys = rig.origin_s + 28, {}, [1, 3, 5]
        for area in range(AREAS):
            half, buffer = ~area if area in standbys else area, SampleBuffer(100)
            buffer.add(true := ringdown(rig, area, 2, 28))
            fits[area] = Participant(fit_window(buffer.samples(end - 28, end)))
            for writer, run in ((~half, ringdown(rig, area, 0, 28, 0.09)), (half, true)):
                rig.shipper(writer).add(run)
                rig.shipper(writer).mark(end, 1, run.arrival_s, ESTIMATOR, was_quiet=writer != half)
                await rig.deliver(writer)
            await eventually(lambda area=area: rig.ranges(area))
        record = solve_in_process("window", range(AREAS), 1, fits).as_record(Window(end - 20, end))
        record.solver = Solver(coordinator="", epoch=1, rounds=1, standbys=standbys)
        audit = await audit_record(rig.archive, record)
    assert audit.modes and audit.areas_replayed == AREAS
    assert [m.recomputed for m in audit.modes] == [m.published for m in audit.modes]


async def test_cl60_a_record_whose_frames_were_in_doubt_is_recomputed_as_it_was_read(
    tmp_path, monkeypatch
):
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 2
        rig.start()
        await rig.settled()
        end, fits = rig.origin_s + 28, {}
        for area in range(AREAS):
            buffer, shipper = SampleBuffer(100), rig.shipper(area)
            buffer.add(sure := ringdown(rig, area, 0, 18))
            buffer.add(unconfirmed := ringdown(rig, area, 18, 28))
            fits[area] = Participant(fit_window(buffer.samples(end - 28, end)))
            shipper.add(sure)
            shipper.add(replace(unconfirmed, doubts=bytes([UNCONFIRMED]), stretch=7))
            later_s = unconfirmed.arrival_s + 1
            shipper.add(Ruling(7, (end - 10, end), b"", bytes([UNREADABLE]), True, later_s))
            shipper.mark(end, 1, unconfirmed.arrival_s, ESTIMATOR)
            await rig.deliver(area)
            await eventually(lambda area=area: rig.ranges(area))
        record = solve_in_process("window", range(AREAS), 1, fits).as_record(Window(end - 20, end))
        audit = await audit_record(rig.archive, record)
    assert audit.modes and audit.agrees and audit.areas_replayed == AREAS


@pytest.mark.parametrize("age_s", [2, 2.4], ids=["of a fit", "of a draft"])
async def test_repeated_votes_and_fits_left_out_are_recomputed_exactly(
    tmp_path, monkeypatch, age_s
):
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 8  # so that the same areas have their turns
        rig.start()
        await rig.settled()
        fits = {}
        for area in range(AREAS):
            buffer, shipper, turns = SampleBuffer(100), rig.shipper(area), Turns(area, 40)
            buffer.add(run := ringdown(rig, area, 0, 30))
            shipper.add(run)
            late_s = (lambda: 3.0) if area == 0 else float
            for end in (rig.origin_s + 28, rig.origin_s + 30):
                samples = buffer.samples(end - 28, end)
                earlier, fits[area] = (
                    fits.get(area),
                    turns.fit(end, samples, condition(samples), late_s),
                )
                if earlier and area > 2:  # as release 0.5.0 did
                    if age_s > 2:
                        earlier = Turns(area, 40).draft(buffer.samples(end - 30, end - 2))
                    fits[area] = confirmed(earlier, age_s, condition(samples))
                    assert fits[area].age_s == age_s
                shipper.mark(end, 1, run.arrival_s, ESTIMATOR, age_of(fits[area]))
            await rig.deliver(area)
            await eventually(lambda area=area: rig.ranges(area))
        assert fits[0].state == "overloaded" and 2 < sum(f.repeated for f in fits.values()) < 5
        respondents = {area: Participant(fit) for area, fit in fits.items()}
        verdict = solve_in_process("window", range(AREAS), 1, respondents)
        audit = await audit_record(rig.archive, verdict.as_record(Window(end - 20, end)))
        assert audit.areas_replayed == AREAS and audit.modes
        assert [m.recomputed for m in audit.modes] == [m.published for m in audit.modes]


@pytest.mark.slow
@pytest.mark.parametrize("rate", [30, 50])
async def test_live_areas_fit_ahead_and_refit_as_their_window_did(tmp_path, monkeypatch, rate):
    monkeypatch.setattr("swingwatch.estimator.turns.FEWEST_AREAS", AREAS)
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 8
        rig.start()
        await rig.settled()
        fits, ends = {1: {}, 2: {}}, range(rig.origin_s + 28, rig.origin_s + 33, 2)
        for number in range(AREAS):
            area = AreaSamples(rig.context(f"area-{number}"), lambda fit: fit)
            area.shipper, inbox = rig.shipper(number), []
            area.reader.take = lambda at_s, inbox=inbox: Taken(
                runs := [replace(inbox.pop(), arrival_s=at_s)], [], runs, [], []
            )
            run, from_s = ringdown(rig, number, 0, 32, rate=rate), 0
            for end in ends:
                inbox.append(run.between(from_s, from_s := end - 0.11))
                area.fit_ahead(end - 0.11)
                inbox[:] = [run.between(inbox[0].times_s[0] if inbox else from_s, end)]
                assert area.complete_until(end, end)
                from_s = end
                with monkeypatch.context() as at_the_close:
                    at_the_close.delattr("swingwatch.estimator.turns.fit_window")
                    fits[1][number] = area.fit(Subject("window", end), end, float).respondent
            inbox.append(replace(ringdown(rig, number, 0, 32, rate=60), stream="b"))
            area.complete_until(end, end + 5)
            fits[2][number] = area.fit(Subject("window", end, 2), end + 5, float).respondent
            await rig.deliver(number)
            await eventually(lambda number=number: rig.ranges(number))
        first, second = ([fit.age_s for fit in own.values()] for own in fits.values())
        assert first == second and set(first) == {0.4}
        assert all(fits[1][a].modes.tolist() != fits[2][a].modes.tolist() for a in range(AREAS))
        for version, own in fits.items():
            respondents = {area: Participant(fit) for area, fit in own.items()}
            verdict = solve_in_process("window", range(AREAS), 1, respondents)
            record = replace(verdict.as_record(Window(end - 20, end)), version=version)
            audit = await audit_record(rig.archive, record)
            assert audit.areas_replayed == AREAS and audit.modes
            assert [m.recomputed for m in audit.modes] == [m.published for m in audit.modes]


@pytest.mark.slow
async def test_areas_that_were_quiet_are_given_no_votes_afterwards(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 2
        rig.start()
        await rig.settled()
        end = rig.origin_s + 28
        for area in range(AREAS):
            shipper = rig.shipper(area)
            shipper.add(run := ringdown(rig, area, 0, 28))
            shipper.mark(end, 1, run.arrival_s, ESTIMATOR, was_quiet=True)
            await rig.deliver(area)
            await eventually(lambda area=area: rig.ranges(area))
        respondents = dict.fromkeys(range(AREAS), Participant(LocalFit("quiet")))
        verdict = solve_in_process("window", range(AREAS), 1, respondents)
        record = verdict.as_record(Window(end - 20, end))
        audit = await audit_record(rig.archive, record)
        assert (audit.areas_replayed, audit.recomputed_reason) == (AREAS, "quiet")

        tone = Notice(kind="sustained", frequency_hz=8, amplitude_mhz=50, witnesses=1)
        swinging = replace(record, reason="unmeasured_swing", notices=[tone])
        assert (await audit_record(rig.archive, swinging)).recomputed_reason == "unmeasured_swing"


@pytest.mark.parametrize(("old_areas", "proven"), [(1, True), (2, False)])
async def test_a_difference_proves_nothing_if_more_areas_than_the_budget_ran_another_estimator(
    tmp_path, monkeypatch, old_areas, proven
):
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 2
        rig.start()
        await rig.settled()
        record, _ = await publish(rig, old_areas)
        audit = await audit_record(rig.archive, record)
        assert audit.agrees and audit.conclusive and audit.areas_of_another_release == old_areas
        record.modes[0].damping_pct += 1.3
        audit = await audit_record(rig.archive, record)
        assert (audit.agrees, audit.conclusive) == (False, proven)


def test_a_mark_of_the_first_release_names_the_first_estimator():
    stored = msgspec.msgpack.encode([100, 1, 100.2])
    assert msgspec.msgpack.decode(stored, type=Mark).estimator == 1 < ESTIMATOR


def test_a_mode_is_not_compared_with_its_certified_neighbour():
    published, neighbour = Estimate(0.438, 4.3), Estimate(0.458, 8.19)
    own = [Estimate(0.438, 4.59), Estimate(0.457, 8.3)]
    verdict = SimpleNamespace(modes=[neighbour], own_estimates=own)
    found = compare(published, verdict)
    assert (found.recomputed, found.certified, found.agrees) == (own[0], False, True)
    found = compare(Estimate(0.459, 4.3), verdict)
    assert (found.recomputed, found.certified, found.agrees) == (neighbour, True, False)


@pytest.mark.slow
async def test_a_record_of_another_release_that_is_far_off_is_shown_to_be_false(
    tmp_path, monkeypatch
):
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 2
        rig.start()
        await rig.settled()
        record, _ = await publish(rig, old_areas=AREAS)
        for damping_pct, is_proven in ((6.5, False), (12.0, True)):  # it is 4%
            record.modes[0].damping_pct = damping_pct
            audit = await audit_record(rig.archive, record)
            assert (audit.agrees, audit.conclusive) == (False, is_proven)


@pytest.mark.slow
async def test_an_ambient_record_is_recomputed_and_a_false_one_is_refuted(tmp_path, monkeypatch):
    z, span_s, sensors = np.exp(2 * np.pi * 0.6 * (1j - 0.05) / 30), 1200, pmu.configuration(4)
    random = np.random.default_rng(1)
    loads = random.normal(0, 1e-4, 30 * span_s)
    swing_hz = lfilter([1, -1], np.poly([z, z.conjugate()]).real, loads)
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= 1000 + rig.origin_s % PIECE_S  # as on every run
        rig.start()
        await rig.settled()
        window, live = Window(rig.origin_s, rig.origin_s + span_s), []
        for area in range(AREAS):
            buffer, hz = (
                SampleBuffer(2 * span_s),
                60 + random.normal(swing_hz, 1e-3, (4, len(loads))),
            )
            frames = pmu.frames(sensors, 0, span_s, rig.origin_s, frequency_hz=hz)
            buffer.add(run := pmu.run_of(sensors, frames))
            rig.shipper(area).add(run)
            await rig.deliver(area)
            await eventually(lambda area=area: rig.ranges(area))
            live.append(AreaAmbient(area, 1200, None, buffer.samples))
        link(dict(enumerate(live)), groups(range(AREAS)))
        live[1].partners[1].take = len  # one link is down throughout
        for now_s in range(window.start, window.end, 2):
            for ambient in live:
                ambient.tend(now_s + 0.3)
        fits = {area: Participant(each.fit(window.end)[0]) for area, each in enumerate(live)}
        record = solve_in_process("ambient", range(AREAS), 0, fits).as_record(window)
        (mode,) = record.modes
        assert record.series == "ambient" and abs(mode.frequency_hz - 0.6) < 0.02

        audit = await audit_record(rig.archive, record)
        assert audit.agrees and audit.conclusive and audit.modes[0].certified
        for more_pct, is_refuted in ((2, False), (8, True)):
            forged = replace(mode, damping_pct=mode.damping_pct + more_pct)
            audit = await audit_record(rig.archive, replace(record, modes=[forged]))
            assert not audit.agrees and audit.conclusive == is_refuted
        for area, ambient in enumerate(live):  # so far, they were as areas of release 0.5.0
            rig.shipper(area).mark_ambient(window.end, window.end, ESTIMATOR, ambient.traces)
            await rig.deliver(area)
        audit = await audit_record(rig.archive, record)
        assert audit.modes[0].recomputed.damping_pct == pytest.approx(mode.damping_pct, abs=0.01)
        forged = replace(record, modes=[replace(mode, damping_pct=mode.damping_pct + 1.2)])
        audit = await audit_record(rig.archive, forged)
        assert not audit.agrees and audit.conclusive
        late = pmu.frames(sensors, 300, 360, rig.origin_s, frequency_hz=hz[:, :1800])
        rig.shipper(2).add(pmu.run_of(sensors, late, "late"))  # the area had fitted without them
        await rig.deliver(2)
        assert not (await audit_record(rig.archive, forged)).conclusive
        await rig.lose(100, area=3)
        audit = await audit_record(rig.archive, record)
        assert list(audit.areas_left_out) == [3] and not audit.conclusive
