import msgspec
import numpy as np
import pytest

from swingwatch.arrays import RATE_HZ, Terminals
from swingwatch.config import Line
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.certify.sources import SourceSearch, find_source
from swingwatch.estimator.flows import (
    MAX_FLOW_BYTES,
    MAX_FLOWS,
    Flow,
    SwingFlows,
    decode_flows,
    encode_flows,
)
from swingwatch.estimator.model import GROWING, OSCILLATING, SWING, LocalFit
from swingwatch.estimator.report import encode_report
from swingwatch.estimator.solve import Solve
from swingwatch.record import Mode, Notice
from swingwatch.simulator.scenario import Forced, GridSettings, LimitCycle, Scenario
from swingwatch.simulator.world import World

HZ = 0.8
TIMES_S = np.arange(20 * RATE_HZ) / RATE_HZ
WAVE = np.exp(2j * np.pi * HZ * TIMES_S)


def flows_at(terminals, hz):
    return energy_flows(terminals, [hz])[0].flows


def terminal(mw=0, speed_rad_s=0, mvar=0, log_v=0):
    """From each swing's complex amplitude, on a grid that runs 30 mHz fast."""
    angle = 0.06 * np.pi * TIMES_S + (speed_rad_s * WAVE / (2j * np.pi * HZ)).real
    rows = 500 + (mw * WAVE).real, (mvar * WAVE).real, 200 * np.exp((log_v * WAVE).real)
    return Terminals(("A",), *(row[None] for row in rows), np.angle(np.exp(1j * angle))[None])


@pytest.mark.parametrize(
    ("swing", "expected"),
    [
        ({"mw": 20, "speed_rad_s": 0.1}, 1.0),  # a governor pushes with the speed
        ({"mw": -20, "speed_rad_s": 0.1}, -1.0),  # a damper
        ({"mw": 20j, "speed_rad_s": 0.1}, 0.0),  # inertia
        ({"mvar": 20, "log_v": 0.01}, 0.1 * 2 * np.pi * HZ),  # an exciter raises the voltage
        ({"mvar": -20, "log_v": 0.01}, -0.1 * 2 * np.pi * HZ),  # a reactance
        ({"mvar": 20j, "log_v": 0.01}, 0.1 * 2 * np.pi * HZ),
    ],
)
def test_flows_have_the_size_and_sign_of_the_physics(swing, expected):
    [flow] = flows_at(terminal(**swing), HZ)
    assert flow.mw_rad_s == pytest.approx(expected, abs=0.01)
    assert not flow.draws_power


def test_gaps_and_a_jump_of_the_clock_do_not_bend_a_flow():
    read = terminal(mw=20, speed_rad_s=0.1)
    read.angle_rad[:, 310:] += 1.5
    read.mw[:, np.random.default_rng(0).choice(600, 40)] = np.nan
    read.angle_rad[:, 100:160] = np.nan
    assert flows_at(read, HZ)[0].mw_rad_s == pytest.approx(1, abs=0.05)
    read.mw[:, 250:] = np.nan
    assert flows_at(read, HZ) == ()


def test_a_burst_of_energy_that_is_over_does_not_count():
    read = terminal(mw=20, speed_rad_s=0.1)
    read.mw[:, 400:] = terminal(mw=20j).mw[:, 400:]
    assert abs(flows_at(read, HZ)[0].mw_rad_s) < 0.02


def test_an_honest_report_is_always_valid():
    rows = np.random.default_rng(0).normal(100, 1, (4, 40, 600))
    rows[0, 0], rows[2, 1], rows[1, 2], rows[0, 3] = np.nan, 0, np.inf, 1e300
    swings = energy_flows(Terminals(("Я" * 300,) * 40, *rows), [0.3, HZ, 1, 2])
    assert len(swings[0].flows) == MAX_FLOWS
    assert len(encode_flows(swings)) <= MAX_FLOW_BYTES
    assert decode_flows(encode_flows(swings)) == swings[:2]
    assert energy_flows(None, [HZ]) == []


@pytest.mark.parametrize(
    ("tail", "named"),
    [
        (encode_flows([SwingFlows(HZ + 0.01, (Flow("unit", 1.0, False),))]), [3]),
        (encode_flows([SwingFlows(HZ + 0.2, (Flow("unit", 1.0, False),))]), []),
        (encode_flows([SwingFlows(HZ, (Flow("unit", np.nan, False),))]), []),
        (b"\x91\x92junk", []),
    ],
)
@pytest.mark.parametrize("kind", [GROWING, OSCILLATING])
def test_a_source_reaches_the_record_unless_the_swing_dies_away(tail, named, kind):
    swings = np.zeros(1, SWING)
    swings["hz"], swings["mhz"], swings["kind"] = HZ, 10, kind
    reports = dict.fromkeys(range(10), encode_report(LocalFit("too_uncertain", swings=swings)))
    reports[3] += tail
    verdict = Solve("window", range(10), 1, reports).conclude()
    assert verdict.notices[0].source_areas == (named if kind == GROWING else [])
    assert verdict.excluded == []


@pytest.mark.parametrize(("pct", "named"), [(0.05, [3]), (6.0, [])])
def test_a_limit_cycle_shares_the_source_of_its_notice_and_a_ringdown_does_not(pct, named):
    mode = Mode(
        frequency_hz=HZ,
        damping_pct=pct,
        damping_interval_pct=(pct - 0.2, pct + 0.2),
        standard_error_pct=0.1,
        amplitude_mhz=10,
        kind="natural",
        witnesses=10,
    )
    notice = Notice(
        kind="sustained", frequency_hz=HZ, amplitude_mhz=10, confirmed=True, witnesses=5, areas=[3]
    )
    flows = {3: encode_flows([SwingFlows(HZ, (Flow("unit", 1.0, False),))])}
    SourceSearch(flows, {}).name([mode], [], [notice])
    assert mode.source_areas == named


@pytest.mark.parametrize(("decoy_hz", "named"), [(HZ + 0.02, [0]), (HZ + 0.0325, [])])
def test_pc56_a_decoy_at_the_edge_of_a_swing_frames_no_bystander(decoy_hz, named):
    """Area 0 feeds 2 through 1, and reads the swing 1 mHz lower than they do."""
    readings = {0: (HZ, 1.0, 1), 1: (HZ + 0.001, 0.9, 2), 2: (HZ + 0.001, -0.9, 1)}
    flows = {
        area: encode_flows([SwingFlows(hz, (Flow("tie", flow, False),))])
        for area, (hz, flow, _) in readings.items()
    }
    lines = {area: [Line(terminal="tie", to_area=far)] for area, (*_, far) in readings.items()}
    decoy = Notice(kind="growing", frequency_hz=decoy_hz, amplitude_mhz=1, witnesses=1, areas=[9])
    SourceSearch(flows, lines).name([], [], [decoy])
    assert decoy.source_areas == named


def plants(*flows, draws_power=False):
    return {area: (Flow("unit", flow, draws_power),) for area, flow in enumerate(flows)}


def test_the_plant_that_supplies_the_swing_is_named_on_its_own_word():
    source = find_source(plants(-0.6, 0.5, 0.05, -0.1), {})
    assert msgspec.structs.astuple(source) == (1, "unit", 10, False)


@pytest.mark.parametrize("flows", [(), (0, 0), (-1, -0.1, -0.1), (1, 0.6, -1), (0.05, -1, -1)])
def test_nobody_is_named_without_a_clear_winner(flows):
    assert find_source(plants(*flows), {}) is None


@pytest.mark.parametrize("inwards", [{0}, {1}, {0, 1}, {0, 1, 2, 3, 4}])
def test_currents_in_doubt_name_no_other_area_and_stated_ones_name_the_source(inwards):
    flows = plants(1, -0.8, -0.1, 0.05, -0.05)
    flows |= {area: (Flow("unit", -flows[area][0].mw_rad_s, True),) for area in inwards}
    assert find_source(flows, {}) is None
    lines = {area: [Line(terminal="unit", current="in")] for area in inwards}
    assert find_source(flows, lines).area == 0


def test_a_small_supplier_is_not_named_while_a_larger_one_is_in_doubt():
    assert find_source(plants(0, 0.3, -0.1) | {0: (Flow("unit", -1, True),)}, {}) is None


def test_a_bystander_is_not_named_when_the_source_has_no_pmu():
    assert find_source(plants(0.1, *[-0.2] * 6), {}) is None


def test_an_area_that_mostly_absorbs_is_no_point_of_entry():
    mixed = Flow("big unit", -1, False), Flow("small unit", 0.08, False)
    assert find_source(plants(-0.3, -0.3) | {2: mixed}, {}) is None


def test_lines_that_carry_only_noise_seldom_name_a_source():
    random, named = np.random.default_rng(1), 0
    for _ in range(100):
        reads = [terminal(speed_rad_s=0.06) for _ in range(6)]
        for read in reads:
            read.mw[:] += random.normal(0, 0.1, 600).cumsum()
        named += bool(find_source({a: flows_at(read, HZ) for a, read in enumerate(reads)}, {}))
    assert named <= 5


@pytest.mark.parametrize("size", [5e-324, 1e-300, 0.0, -5e-324])
def test_a_flow_too_small_to_divide_by_breaks_nothing(size):
    source = find_source(plants(size, size / 2), {})
    assert source is None or source.margin == 100


def test_energy_from_outside_is_placed_where_it_enters():
    flows = {
        0: (Flow("in", -0.5, False), Flow("on", 0.4, False)),
        1: (Flow("south", 1, False), Flow("border", -2.4, False)),
        2: (Flow("west", 0.3, False),),
    }
    source = find_source(flows, {})
    assert (source.area, source.terminal) == (1, "border")


def test_sg1_energy_that_crosses_an_area_is_not_counted_at_each_of_its_stations():
    crossing = tuple(Flow(f"end {end}", (-1) ** end, False) for end in range(MAX_FLOWS))
    assert find_source(plants(1, -1) | {2: crossing}, {}).area == 0


def star(**lies):
    """Area 0 feeds 1, 2 and 3, which pass some on to 4. `a_b` replaces a's reading towards b."""
    true = {(0, 1): 1.0, (0, 2): 0.8, (0, 3): 0.9, (1, 4): 0.7, (2, 4): 0.1, (3, 4): 0.1}
    true |= {(far, near): -flow for (near, far), flow in true.items()}
    flows, lines = {}, {}
    for (near, far), flow in true.items():
        reading = Flow(f"to {far}", lies.get(f"a{near}_{far}", flow), False)
        flows[near] = (*flows.get(near, ()), reading)
        lines.setdefault(near, []).append(Line(terminal=f"to {far}", to_area=far))
    return flows, lines


def test_far_ends_corroborate_a_source():
    source = find_source(*star())
    assert (source.area, source.terminal, source.corroborated) == (0, "to 1", True)


def test_a_source_that_denies_it_or_says_nothing_leaves_nobody_named():
    """Its neighbours' word cannot name it, as they may be the liars."""
    flows, lines = star(a0_1=-0.2, a0_2=-0.2, a0_3=-0.2)
    assert find_source(flows, lines) is None
    del flows[0]
    assert find_source(flows, lines) is None


@pytest.mark.parametrize("is_silent", [True, False])
def test_no_bystander_is_named_while_more_comes_out_of_a_silent_or_contradicted_area(is_silent):
    """Area 4 is no neighbour of the source, and seems to supply less than it."""
    lies = {"a0_1": 9, "a0_2": 9, "a0_3": 9, "a1_4": -1.5, "a4_1": 1.5}
    flows, lines = star(**lies, a2_4=0, a4_2=0, a3_4=0, a4_3=0)
    if is_silent:
        del flows[0]
    assert find_source(flows, lines, {0} if is_silent else set()) is None


@pytest.mark.parametrize(("error", "is_named"), [(20, True), (600, False)])
def test_a_supply_within_the_error_of_the_areas_other_lines_names_nobody(error, is_named):
    """Beside a short circuit, a line that reads 0 may bring in all that another sends on."""
    flows = {0: (Flow("on", 69, False, 22), Flow("from the fault", 0, False, error))}
    assert bool(find_source(flows, {})) == is_named


@pytest.mark.parametrize("seed", range(3))
def test_any_number_of_liars_frame_no_honest_area(seed):
    random = np.random.default_rng(seed)
    for _ in range(500):
        liars = set(random.choice([1, 2, 3, 4], random.integers(1, 4), replace=False).tolist())
        sizes = random.choice([-1, 1], (5, 5)) * 10 ** random.uniform(-2, 3, (5, 5))
        lies = {f"a{liar}_{far}": sizes[liar, far] for liar in liars for far in range(5)}
        source = find_source(*star(**lies))
        assert source is None or source.area in {0, *liars}


@pytest.mark.parametrize("size", [0.5, 3, 1e6])
@pytest.mark.parametrize("lie", ["a4_1", "a4_2", "a1_4", "a2_0"])
@pytest.mark.parametrize("sign", [1, -1])
def test_one_lie_about_a_line_with_two_ends_frames_nobody(lie, sign, size):
    source = find_source(*star(**{lie: sign * size}))
    assert source is None or source.area == 0


@pytest.mark.parametrize("claim", [-50, 50])
def test_an_area_that_its_far_ends_contradict_cannot_hide_the_source(claim):
    assert find_source(*star(a4_1=claim, a4_2=claim, a4_3=claim)).area == 0


def test_a_claim_that_no_far_end_can_check_is_marked():
    flows, lines = star()
    claim = {4: (Flow("invented", 50, False),)}
    assert find_source(flows | claim, lines) is None  # it displaces no corroborated source
    source = find_source(claim, lines)
    assert (source.area, source.corroborated) == (4, False)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("event", [Forced(at_s=0, mode=1), LimitCycle(at_s=0, damping_pct=-4)])
def test_the_simulated_source_is_found(event, seed):
    world = World(Scenario(grid=GridSettings(ambient_mhz=0.25), events=[event]), 20, seed)
    [injection] = world.events.injections(30, 50)
    hz = injection.rates[0].imag / (2 * np.pi)
    flows = {area: flows_at(world.terminals(area, 30, 50), hz) for area in range(20)}
    lines = {area: world.line_settings(area) for area in range(20)}
    assert find_source(flows, lines).area == injection.area


@pytest.mark.parametrize("arrival", [(), (Flow("in", -1, False),)])
def test_uw12_energy_that_several_stations_pass_on_makes_no_source(arrival):
    onward = tuple(Flow(f"on {station}", 0.95, False) for station in range(5))
    source = find_source(plants(1, -0.9) | {2: (*arrival, *onward)}, {})
    assert source is None or source.area == 0


@pytest.mark.parametrize(("stations", "may_be"), [(1, [0]), (7, [0, None])])
def test_vg1_vg2_one_stations_parallel_circuits_add_up(stations, may_be):
    def tie(station, flow):
        return tuple(Flow(f"{station}/I{circuit}", flow / 3, False) for circuit in range(3))

    onward = tuple(Flow(f"ON {station}/I1", 0.95, False) for station in range(stations))
    source = find_source(plants(0, -0.9) | {0: tie("ASH", 1), 2: tie("ELM", -1) + onward}, {})
    assert (source and source.area) in may_be


def test_vx3_an_area_that_is_fed_over_circuits_with_a_pmu_each_is_not_named():
    def area(*ends):
        """Each end has a station of its own, its MW, and its bus's angle."""
        read = [terminal(mw=mw, speed_rad_s=0.1) for mw, _ in ends]
        mw, mvar, kv, rad = (
            np.concatenate([getattr(each, name) for each in read])
            for name in ("mw", "mvar", "voltage_kv", "angle_rad")
        )
        names = tuple(f"PMU {n}/I1" for n in range(len(ends)))
        return flows_at(Terminals(names, mw, mvar, kv, rad + [[at] for _, at in ends]), HZ)

    onward = [(19, -0.05 * station) for station in range(5)]
    flows = {0: area(*[(7, 0)] * 3), 1: area((-18, 0)), 2: area(*[(-7, 0)] * 3, *onward)}
    source = find_source(flows, {})
    assert source is None or source.area == 0


def test_rc1_an_area_is_not_named_if_a_contradicted_one_feeds_it_over_an_unmetered_line():
    flows, lines = star(a0_1=0.5, a2_0=0.05, a3_0=0.05)
    flows[1], lines[1] = flows[1][:1], lines[1][:1]
    assert find_source(flows, lines) is None
