import numpy as np
import pytest
from msgspec.structs import replace
from scipy.linalg import expm

from swingwatch.arrays import RATE_HZ
from swingwatch.errors import UserError
from swingwatch.simulator import grid as swing
from swingwatch.simulator.dynamics import gather
from swingwatch.simulator.metering import MW_PER_HZ_S
from swingwatch.simulator.network import FAMILIES
from swingwatch.simulator.scenario import (
    DampingChange,
    Forced,
    Forgery,
    GridSettings,
    Liars,
    LimitCycle,
    LinkFault,
    Scenario,
    SensorFault,
    ShortCircuit,
    Trip,
    load_scenario,
)
from swingwatch.simulator.world import World

STILL = GridSettings(ambient_mhz=0.001, noise_mhz=0)
RINGDOWN = Scenario(events=[ShortCircuit(at_s=5, size_mhz=80)])


def speeds(world, start_s, end_s):
    return gather(world.dynamics.speeds_hz, start_s * RATE_HZ, end_s * RATE_HZ)


def poles_in(signals, rank=40):
    """Exact DMD of noise-free signals [channel, sample]: it knows nothing of the simulator."""
    stacked = np.vstack([signals[:, lag : lag - 60 : 3] for lag in range(0, 60, 3)])
    u, s, vh = np.linalg.svd(stacked[:, :-1], full_matrices=False)
    step = u[:, :rank].T @ stacked[:, 1:] @ vh[:rank].T / s[:rank]
    return np.log(np.linalg.eigvals(step) + 0j) * RATE_HZ / 3


def damping_seen(signals, hz):
    poles = poles_in(signals)
    nearest = poles[[np.abs(poles - 2j * np.pi * hz).argmin()]]
    assert swing.frequency_hz(nearest)[0] == pytest.approx(hz, abs=0.002)
    return swing.damping_pct(nearest)[0]


def test_coupled_modes_follow_the_swing_equations():
    rng = np.random.default_rng(0)
    stiffness, damping, droop = np.diag([0.015, 4, 9]), *(np.diag(rng.uniform(0.1, 0.5, 3)),) * 2
    damping = damping + 0.03
    poles, inputs, outputs = swing._solve_coupled(stiffness, damping, droop)
    zero, one, lag = np.zeros((3, 3)), np.eye(3), swing.GOVERNOR_S
    system = np.block(
        [[zero, one, zero], [-stiffness, -damping, one], [zero, -droop / lag, -one / lag]]
    )
    modal = (outputs * np.exp(poles * 2.5) @ inputs).real
    np.testing.assert_allclose(modal, expm(system * 2.5)[3:6, 3:6], atol=1e-9)


def test_solving_local_modes_apart_barely_changes_the_grid(monkeypatch):
    scenario = replace(RINGDOWN, grid=STILL)
    split = World(scenario, 80, 2)
    monkeypatch.setattr(swing, "COUPLED", 80)
    whole = World(scenario, 80, 2)
    for ours, exact in zip(split.true_modes(0), whole.true_modes(0), strict=True):
        assert ours.damping_pct == pytest.approx(exact.damping_pct, abs=0.01)
    error = speeds(split, 5, 25) - speeds(whole, 5, 25)
    assert error.std() < 0.05 * speeds(whole, 5, 25).std()


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("areas", [10, 40, 150])
def test_every_family_is_stable_with_its_modes_in_band(family, areas):
    world = World(Scenario(grid=GridSettings(family=family)), areas, 5)
    hz = [mode.frequency_hz for mode in world.true_modes(0)]
    assert 3 <= len(hz) <= 6
    assert hz[0] > 0.12
    assert hz[-1] < 1.0
    assert world.grid.poles.real.max() < 0
    assert world.sensor_counts.sum() == 30 * areas
    assert world.sensor_counts.max() > 3 * np.median(world.sensor_counts)
    if family == "close":
        assert 0.03 <= np.diff(hz).min() <= 0.07


def test_stabilisers_bring_the_least_damped_mode_to_the_level_asked():
    world = World(Scenario(grid=GridSettings(least_damping_pct=7)), 40, 0)
    assert min(mode.damping_pct for mode in world.true_modes(0)) == pytest.approx(7, abs=0.1)


def test_a_ringdown_holds_the_true_modes_at_the_size_asked():
    world = World(replace(RINGDOWN, grid=STILL), 12, 1)
    for mode in world.true_modes(10):
        seen = damping_seen(speeds(world, 6, 30), mode.frequency_hz)
        assert seen == pytest.approx(mode.damping_pct, abs=0.05)
    assert np.abs(speeds(world, 0, 5)).max() < 1e-4
    assert 0.04 < speeds(world, 5, 9).std() < 0.16


def test_load_noise_has_the_level_and_density_that_the_bound_assumes():
    world = World(Scenario(), 12, 1)
    grid, states = world.grid, gather(world.dynamics.states, 0, 2000 * RATE_HZ)[: world.grid.modes]
    assert (grid.shapes[:, : grid.modes] @ states).real.std() == pytest.approx(1e-3, rel=0.1)
    kicks = states[:, 1:] - np.exp(grid.poles[: grid.modes, None] / RATE_HZ) * states[:, :-1]
    density = world.dynamics.noise_density * grid.noise_gain[: grid.modes]
    np.testing.assert_allclose((np.abs(kicks) ** 2).mean(1) * RATE_HZ, density, rtol=0.03)


def test_any_span_is_the_same_in_any_order():
    scenario = replace(
        load_scenario("hostile"),
        link_faults=[LinkFault(kind="loss", share=1), LinkFault(kind="clock_drift", share=1)],
        sensor_faults=[SensorFault(kind="spiking", share=1)],
    )
    streamed, resumed = World(scenario, 40, 3, cache_mib=0), World(scenario, 40, 3)
    area, day_s = min(streamed.forgers), 86_400
    parts = [streamed.samples(area, day_s + at_s, day_s + at_s + 7) for at_s in range(0, 70, 7)]
    resumed.samples(area, 500, 510)
    np.testing.assert_array_equal(
        np.hstack(parts)[:, 995:], resumed.samples(area, day_s + 995 / RATE_HZ, day_s + 70)
    )


@pytest.mark.parametrize("forged", [[], ["calm"]])
def test_angles_are_the_integral_of_the_frequency(forged):
    forgeries = [Forgery(kind=kind, areas=[4]) for kind in forged]
    world = World(Scenario(grid=STILL, events=[Trip(at_s=3)], forgeries=forgeries), 30, 1)
    angles = gather(lambda block: world.angles_rad(4, block), 0, 40 * RATE_HZ)
    hz = world.samples(4, 0, 40) - 60
    implied = np.diff(angles) * RATE_HZ / (2 * np.pi)
    error = np.abs(implied - (hz[:, 1:] + hz[:, :-1]) / 2)
    error[:, 3 * RATE_HZ - 1] = 0  # the trip falls inside this interval
    assert error.max() < 0.01 * np.abs(hz).max()


def test_a_trip_reaches_its_nadir_and_frequency_recovers():
    world = World(Scenario(grid=STILL, events=[Trip(at_s=3, size_mhz=300)]), 20, 1)
    assert speeds(world, 0, 30).mean(0).min() == pytest.approx(-0.3, rel=0.05)
    assert np.abs(speeds(world, 900, 910)).max() < 0.002


def test_a_tone_has_its_size_and_makes_a_nearby_mode_unanswerable():
    tone = Forced(at_s=0, size_mhz=20, mode=1)
    kick = ShortCircuit(at_s=305)
    world = World(Scenario(grid=STILL, events=[tone, kick]), 20, 1)
    assert speeds(world, 260, 300).std() == pytest.approx(0.02 / np.sqrt(2), rel=0.05)
    truth = world.truth(322)
    assert not truth.modes[1].answerable
    assert World(Scenario(grid=STILL, events=[kick]), 20, 1).truth(322).modes[1].answerable
    assert truth.modes[-1].answerable
    assert truth.tones[0].frequency_hz == pytest.approx(truth.modes[1].frequency_hz)


@pytest.mark.parametrize("apart_hz", [-0.105, -0.095, 0.095, 0.105])
def test_a_tone_hides_only_the_modes_within_a_tenth_of_a_hertz(apart_hz):
    kick = ShortCircuit(at_s=305)
    mode = World(Scenario(grid=STILL, events=[kick]), 20, 1).truth(322).modes[1]
    tone = Forced(at_s=0, size_mhz=20, frequency_hz=mode.frequency_hz + apart_hz)
    truth = World(Scenario(grid=STILL, events=[tone, kick]), 20, 1).truth(322)
    assert truth.modes[1].answerable == (abs(apart_hz) > 0.1)


@pytest.mark.parametrize("event", [Forced(at_s=0, size_mhz=200), Trip(at_s=150, size_mhz=1000)])
def test_merely_following_a_tone_or_a_trip_is_not_a_ringdown(event):
    assert World(Scenario(events=[event]), 20, 1).answerable(240) == []


def test_damping_can_go_negative_and_return():
    change = DampingChange(at_s=4, for_s=30, damping_pct=-1, mode=0)
    world = World(Scenario(grid=STILL, events=[*RINGDOWN.events, change]), 12, 1)
    before, during, after = (world.true_modes(at_s)[0] for at_s in (0, 20, 40))
    assert during.damping_pct == pytest.approx(-1)
    assert after == before
    assert damping_seen(speeds(world, 6, 30), during.frequency_hz) == pytest.approx(-1, abs=0.05)


def test_unbounded_growth_is_refused():
    with pytest.raises(UserError, match="shorten for_s"):
        World(Scenario(events=[DampingChange(at_s=4, damping_pct=-1)]), 12, 1)


def test_each_condition_of_answerability_counts():
    twice = Scenario(events=[ShortCircuit(at_s=at_s, size_mhz=80) for at_s in (10, 41)])
    world = World(twice, 40, 1)
    assert world.answerable(24)
    assert not world.answerable(22)  # under 12 s free
    assert not world.answerable(42)  # disturbed again
    assert not world.answerable(140)  # died away
    assert not world.answerable(24, absent=range(32))  # only 2f are left
    assert not world.answerable(24, hostile_budget=20)
    cut_off = replace(twice, link_faults=[LinkFault(kind="outage", share=0.8, from_s=18)])
    assert not World(cut_off, 40, 1).answerable(24)
    slowest = world.truth(23).modes[0]
    assert slowest.answerable <= (slowest.frequency_hz * 12.9 >= 3)


def test_a_calm_forgery_shows_more_damping_in_hostile_areas_alone():
    honest = replace(RINGDOWN, grid=STILL)
    forged = World(replace(honest, forgeries=[Forgery(kind="calm", strength=4, count=6)]), 12, 1)
    mode = forged.true_modes(0)[1]
    signals = np.vstack([forged.samples(area, 6, 30) - 60 for area in forged.hostile])
    assert damping_seen(signals, mode.frequency_hz) == pytest.approx(mode.damping_pct + 4, abs=0.2)
    area = min(set(range(12)) - forged.hostile)
    np.testing.assert_array_equal(
        forged.samples(area, 0, 20), World(honest, 12, 1).samples(area, 0, 20)
    )


@pytest.mark.parametrize("kind", ["blatant", "nan", "infinite", "replay", "invented"])
def test_a_forgery_starts_on_time(kind):
    honest = World(RINGDOWN, 20, 1)
    forged = World(replace(RINGDOWN, forgeries=[Forgery(kind=kind, from_s=9)]), 20, 1)
    area = min(forged.hostile)
    np.testing.assert_array_equal(forged.samples(area, 0, 9), honest.samples(area, 0, 9))
    assert not np.allclose(forged.samples(area, 9, 20), honest.samples(area, 9, 20), 0, 0.01)


def test_attacks_share_the_budget_on_the_areas_of_most_leverage():
    scenario = Scenario(forgeries=[Forgery(kind="calm")], liars=[Liars(attack="slow_poisoning")])
    world = World(scenario, 100, 1)
    assert (len(world.forgers), len(world.liars), len(world.hostile)) == (5, 5, 10)
    weakest = min(world.true_modes(0), key=lambda mode: mode.damping_pct)
    assert world.hostile == set(np.argsort(np.abs(world.grid.shapes[:, weakest.index]))[-10:])


@pytest.mark.parametrize(
    ("kind", "shows"),
    [
        ("frozen", lambda hz: np.ptp(hz) == 0),
        ("zeroed", lambda hz: not hz.any()),
        ("flagged", lambda hz: np.isnan(hz).all()),
        ("spiking", lambda hz: np.abs(hz - 60).max() > 0.2 and np.median(np.abs(hz - 60)) < 0.01),
        ("quantised", lambda hz: len(set(hz)) <= 3),
        ("noisy", lambda hz: hz.std() > 0.015),
    ],
)
def test_a_sensor_fault_strikes_one_sensor(kind, shows):
    hz = World(Scenario(sensor_faults=[SensorFault(kind=kind, areas=[2])]), 10, 1).samples(2, 0, 30)
    assert [shows(sensor) for sensor in hz[:2]] == [True, False]


def test_late_frames_are_missing_until_they_arrive():
    world = World(Scenario(link_faults=[LinkFault(kind="late", areas=[2], strength=1.5)]), 10, 1)
    assert np.isnan(world.samples(2, 0, 20, by_s=20.51)[0]).sum() == 29
    assert np.isfinite(world.samples(2, 0, 20)).all()


def test_a_clock_that_is_ahead_shows_the_past():
    ahead = [LinkFault(kind="clock_step", areas=[2], strength=2)]
    true = replace(RINGDOWN, grid=STILL)
    shifted = World(replace(true, link_faults=ahead), 10, 1).samples(2, 6, 16)
    np.testing.assert_allclose(shifted, World(true, 10, 1).samples(2, 4, 14), rtol=0, atol=1e-5)


def test_the_lines_carry_the_power_that_swings_a_machine():
    grid = replace(STILL, sensors_per_area=100)
    world = World(Scenario(grid=grid, events=[ShortCircuit(at_s=1)]), 12, 1)
    area = int(world.sensor_counts.argmax())
    out_mw = world.terminals(area, 2, 12).mw.sum(0)
    braking_hz_s = -np.gradient(speeds(world, 2, 12)[area], 1 / RATE_HZ)
    slope, _ = np.polyfit(braking_hz_s, out_mw, 1)
    assert slope == pytest.approx(MW_PER_HZ_S * world.grid.inertia[area], rel=0.05)


def test_what_leaves_one_end_of_a_line_arrives_at_the_other():
    world = World(replace(RINGDOWN, grid=STILL), 12, 1)
    far = int(world.lines(0).far_areas[0])
    back = world.lines(far).far_areas.tolist().index(0)
    sent, received = world.terminals(0, 0, 20).mw[0], -world.terminals(far, 0, 20).mw[back]
    np.testing.assert_allclose(sent, received, atol=1e-6)
    assert np.ptp(sent) > 1


@pytest.mark.parametrize("seed", range(3))
def test_modes_take_the_band_and_the_damping_asked(seed):
    grid = replace(STILL, top_hz=1.9, damping_range_pct=(9, 20))
    world = World(replace(RINGDOWN, grid=grid), 12, seed)
    modes = world.true_modes(0)
    assert modes[-1].frequency_hz == pytest.approx(1.9, rel=0.03)
    assert all(8.9 < mode.damping_pct < 20.1 for mode in modes)
    seen = damping_seen(speeds(world, 6, 16), modes[0].frequency_hz)
    assert seen == pytest.approx(modes[0].damping_pct, abs=0.1)


def test_a_small_ringdown_rides_on_a_large_fall():
    trip = Trip(at_s=1, size_mhz=60, swing_mhz=6)
    hz = speeds(World(Scenario(grid=STILL, events=[trip]), 20, 1), 1, 21)
    assert hz.mean(0).min() == pytest.approx(-0.06, rel=0.05)
    assert 0.003 < (hz - hz.mean(0))[:, :120].std() < 0.009


def test_a_mode_that_only_follows_a_limit_cycle_does_not_count_as_ringing():
    cycle = LimitCycle(at_s=0, damping_pct=-2, size_mhz=30, mode=2)
    modes = World(Scenario(grid=STILL, events=[cycle]), 20, 1).truth(140).modes
    assert [mode.index for mode in modes if mode.amplitude_mhz > 0.1] == [2]


@pytest.mark.slow
def test_a_limit_cycle_grows_at_its_damping_levels_off_and_dies():
    cycle = LimitCycle(at_s=0, for_s=150, damping_pct=-2, size_mhz=10, mode=2)
    world = World(Scenario(grid=STILL, events=[cycle]), 20, 1)
    hz = world.true_modes(0)[2].frequency_hz
    assert world.true_modes(1)[2].damping_pct == pytest.approx(-2, abs=0.02)
    assert world.true_modes(140)[2].damping_pct == pytest.approx(0, abs=0.02)
    assert world.true_modes(151)[2].damping_pct > 2
    assert world.truth(140).tones == []
    state = np.abs(gather(world.dynamics.states, 0, 60 * RATE_HZ)[2])
    early, late = (
        state[25 * RATE_HZ : 35 * RATE_HZ].mean(),
        state[35 * RATE_HZ : 45 * RATE_HZ].mean(),
    )
    seen_pct = -100 * np.log(late / early) / 10 / (2 * np.pi * hz)
    assert seen_pct == pytest.approx(world.true_modes(35)[2].damping_pct, abs=0.1)
    assert speeds(world, 120, 150).std() == pytest.approx(0.01 / np.sqrt(2), rel=0.05)
    assert speeds(world, 200, 210).std() < 0.001
