"""A wrong clock shifts an area's frequency as an island does, but its frames give it away."""

import socket
import time
from dataclasses import replace

import numpy as np
import pytest
from support.known import xfail_always
from support.scenes import QUIET, records_of

from swingwatch.estimator.area.monitor import MEAN_TAPER
from swingwatch.phasor.drift import Drift, DriftCheck
from swingwatch.phasor.streams import GLANCE_S
from swingwatch.phasor.transport import connect, read_connection

SECONDS, AREAS = 110, 40
SINCE_S = np.arange(SECONDS) - 40.0
ERRORS_HZ = {
    "ad17: it starts": 0.03 * (SINCE_S >= 0),
    "al30: 1,000 ppm": -0.06 * (SINCE_S >= 0),
    "al30: 3,000 ppm, and put right": 0.18 * (SINCE_S >= 0) * (SINCE_S < 30),
    "es63: it eases off": 0.03 * np.exp(-SINCE_S / 120) * (SINCE_S >= 0),
    "es63: two steps": 0.03 * (SINCE_S >= 0) - 0.012 * (SINCE_S >= 24),
}


def splits(off_hz, is_clock, jitter_s=2e-4, seed=0, queue_s=lambda _: 0):
    """For each window's end. Six areas are off, and their frames come over links that jitter."""
    rng = np.random.default_rng(seed)
    hz = 60 + rng.normal(0, 0.0005, SECONDS).cumsum() + rng.normal(0, 0.0006, (AREAS, SECONDS))
    hz[:6] += off_hz
    drifts, windows = [Drift() for _ in range(AREAS)], {}
    checks = [DriftCheck() for _ in range(AREAS)]
    for end in range(2, SECONDS + 1, 2):
        for at_s in np.arange(end, end - 1.99, -GLANCE_S)[::-1].tolist():
            slow_s = float(off_hz @ (at_s - np.arange(SECONDS)).clip(0, 1)) / 60 * is_clock
            slow_s += queue_s(at_s)
            for area, drift in enumerate(drifts):
                if at_s == end or drift.is_unsteady:  # as a live area times a TCP stream
                    drift.add(at_s - 0.04 - slow_s * (area < 6), at_s + rng.exponential(jitter_s))
        if end >= 24:
            means_hz = hz[:, end - 24 : end].reshape(AREAS, 2, 12) @ MEAN_TAPER
            windows[end] = {
                area: replace(
                    QUIET,
                    means_hz=tuple(means_hz[area]),
                    newest_hz=hz[area, end - 4 : end].mean(),
                    clock_hz=checks[area].clock_hz(
                        drifts[area].share(end), means_hz[area], hz[area, end - 4 : end].mean()
                    ),
                )
                for area in range(AREAS)
            }
    return {
        end: record.notices
        for end, record in zip(windows, records_of(windows.values()), strict=True)
    }


@pytest.mark.slow
@pytest.mark.parametrize("case", ERRORS_HZ)
@pytest.mark.parametrize("jitter_s", [2e-4, 2e-3])
def test_clocks_that_go_wrong_get_no_split_notice(case, jitter_s):
    assert not any(splits(ERRORS_HZ[case], is_clock=True, jitter_s=jitter_s).values())


@pytest.mark.parametrize(
    ("jitter_s", "share", "is_unsteady"), [(1e-4, 0, False), (1e-3, 0, True), (0, 1e-4, True)]
)
def test_only_a_link_that_scatters_or_slides_is_timed_often(jitter_s, share, is_unsteady):
    drift, rng = Drift(), np.random.default_rng(0)
    for at_s in range(0, 60, 2):
        drift.add(at_s * (1 - share), at_s + rng.exponential(jitter_s) + 0.1 * (at_s == 20))
    assert drift.is_unsteady == is_unsteady


@pytest.mark.slow
@pytest.mark.parametrize("case", ERRORS_HZ)
@pytest.mark.parametrize("jitter_s", [2e-4, 0.02])
def test_an_island_that_does_the_same_has_its_notice_however_its_links_jitter(case, jitter_s):
    found = splits(ERRORS_HZ[case], is_clock=False, jitter_s=jitter_s)
    assert all(found[end] and found[end][0].areas == list(range(6)) for end in range(62, 72, 2))


@pytest.mark.parametrize("case", ERRORS_HZ)
def test_where_arrivals_hide_the_drift_a_wrong_clock_gives_an_islands_very_phasors(case):
    """A recording has no arrivals, and a concentrator can send each frame a fixed time after its
    stamp. Then nothing but the phasors is left, and no method can tell the two apart."""
    stamps_s, off_hz = np.arange(30 * SECONDS) / 30, ERRORS_HZ[case].repeat(30)

    def grid_turns(time_s):
        return 60 * time_s + 0.02 * np.sin(time_s / 7) + 3e-4 * np.sin(2.5 * time_s)

    def measured_hz(turns):  # a PMU compares the wave with 60 Hz of its own clock
        return np.gradient(turns - 60 * stamps_s, stamps_s)

    island_turns = 60 * stamps_s + off_hz.cumsum() / 30 + 0.01 * np.sin(stamps_s / 4)
    taken_s = stamps_s.copy()  # when a sensor on the whole grid really takes each sample
    for _ in range(4):
        taken_s += (island_turns - grid_turns(taken_s)) / 60
    assert measured_hz(grid_turns(taken_s)) == pytest.approx(measured_hz(island_turns), abs=1e-9)
    error_ppm = 1e6 * (np.gradient(taken_s, stamps_s) - 1)
    assert abs(error_ppm).max() < 1e6 * abs(off_hz).max() / 60 + 120


def test_es63_jitter_of_2_ms_does_not_confirm_a_clock_that_eases_off():
    found = splits(ERRORS_HZ["es63: it eases off"], is_clock=True, jitter_s=2e-3)
    assert not any(found[end] for end in range(70, 100, 2))


def test_a_clear_island_is_confirmed_within_8_s():
    (notice,) = splits(0.125 * (SINCE_S >= 0), is_clock=False)[48]
    assert (notice.kind, notice.confirmed) == ("split", True)


def test_a_step_in_a_links_delay_is_no_drift():
    drift, shares = Drift(), []
    for second, jitter_s in enumerate(np.random.default_rng(0).exponential(2e-4, 60)):
        drift.add(second, second + 0.02 * (second >= 30) + jitter_s)
        shares.append(drift.share(second + 0.5))
    assert max(map(abs, shares)) < 1e-4


@pytest.mark.real_time
async def test_an_arrival_is_when_the_bytes_came_and_not_when_they_were_read():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as connection:
        await connect(connection, server.getsockname())
        with server.accept()[0] as device:
            time.sleep(0.05)  # the kernel starts to stamp packets a moment after it is asked
            device.sendall(b"frame")
            time.sleep(0.2)
            read_s, got = time.monotonic(), []
            read_connection(connection, lambda *each: got.append(each))
    ((content, arrival_s),) = got
    assert content == b"frame" and arrival_s < read_s - 0.1


@pytest.mark.parametrize("seed", range(4))
def test_yd1_clocks_that_go_wrong_over_22_s_are_not_confirmed(seed):
    found = splits(0.038 * (SINCE_S / 22).clip(0, 1), is_clock=False, seed=seed)
    assert not any(notice.confirmed for own in found.values() for notice in own)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("off_hz", "creep", "from_s"),
    [
        (0.2, 0.005, 20),
        (0.2, 0.0035, 25),
        (-0.2, -0.0035, 25),
        (0.1, 0.005, 40),
        (0.03, 0.002, 25),
        pytest.param(
            0.03, 0.001, 25, marks=xfail_always(reason="QA1: a slow creep passes for a clock")
        ),
    ],
)
def test_a_link_whose_delay_creeps_hides_no_island(off_hz, creep, from_s):
    """The creep began before the island, or a clock would have shifted the frequency further."""
    found = splits(off_hz * (SINCE_S >= 0), False, queue_s=lambda s: creep * max(s - from_s, 0))
    assert all(found[end] for end in range(62, 100, 2))
