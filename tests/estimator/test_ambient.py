import numpy as np
import pytest
from scipy.signal import lfilter

from swingwatch.drill.liars import ATTACKS, make_liar
from swingwatch.estimator.area.ambient.estimate import fit_trace, with_phases
from swingwatch.estimator.area.ambient.history import SLOT, History
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS, TICK_HZ, gain, make_piece
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    PHASE_RAD,
    poles_of,
)
from swingwatch.nodes.area_ambient import AreaAmbient

MODES_HZ, MODES_PCT = np.array([0.3, 0.55, 0.8]), np.array([7.0, 5.0, 3.0])
TICKS = 4000
TIMES_S = np.arange(TICKS) / TICK_HZ


def swings(rng, rate_hz=TICK_HZ, count=TICKS, shared=0.0, drive=None):
    """[mode, time] in mHz, 1 rms. `shared` is the share of load noise that drives all alike."""
    loads = rng.standard_normal((4, count))
    loads = np.sqrt(1 - shared) * loads[1:] + np.sqrt(shared) * loads[0]
    rows = []
    for pole, load in zip(poles_of(MODES_HZ, MODES_PCT), loads, strict=True):
        z = np.exp(pole / rate_hz)
        filter_ = [1, 0, -1], np.poly([z, z.conj()]).real
        quiet = lfilter(*filter_, load)
        rows.append((quiet if drive is None else lfilter(*filter_, load + drive)) / quiet.std())
    return np.array(rows)


def trace_of(mhz, rng):
    return np.diff(mhz + 0.1 * rng.standard_normal(len(mhz)), prepend=mhz[0])


def simple_trace(seed, **options):
    rng = np.random.default_rng(seed)
    return trace_of(swings(rng, **options).sum(0), rng)


def tone(hz, mhz, from_s=0.0, until_s=np.inf):
    is_on = (from_s <= TIMES_S) & (until_s > TIMES_S)
    return np.diff(mhz * np.sin(2 * np.pi * hz * TIMES_S) * is_on, prepend=0)


def vote_near(fit, hz):
    votes = fit.modes[abs(fit.modes[:, HZ] - hz) < 0.02]
    return votes[0] if len(votes) else None


def assert_finds(fit, modes=(0, 1, 2)):
    for mode in modes:
        vote = vote_near(fit, MODES_HZ[mode])
        assert (
            abs(vote[DAMPING_PCT] - MODES_PCT[mode]) < 3 * vote[ERROR_PCT] < 1.2 * MODES_PCT[mode]
        )


@pytest.mark.parametrize("loads", ["independent", "correlated", "coloured"])
def test_errors_match_the_scatter(loads):
    scores = []
    for seed in range(40):
        rng = np.random.default_rng(seed)
        mhz = swings(rng, shared=0.5 * (loads == "correlated")).T @ [1, -1, 1]
        fit = fit_trace(trace_of(lfilter([1], [1, -0.9], mhz) if loads == "coloured" else mhz, rng))
        for hz, pct in zip(MODES_HZ, MODES_PCT, strict=True):
            if (vote := vote_near(fit, hz)) is not None:
                scores.append((vote[DAMPING_PCT] - pct) / vote[ERROR_PCT])
    assert len(scores) > 114
    assert abs(np.mean(scores)) < 0.5
    assert 0.7 < np.std(scores) < 1.3


def test_amplitude_is_that_of_a_sine_of_equal_power():
    assert fit_trace(simple_trace(1)).modes[:, AMPLITUDE_MHZ] == pytest.approx(2**0.5, rel=0.15)


def test_plain_noise_gets_no_modes_to_speak_of():
    fits = [fit_trace(np.random.default_rng(seed).standard_normal(TICKS)) for seed in range(20)]
    votes = np.concatenate([fit.modes for fit in fits])
    assert (votes[:, ERROR_PCT] > 0.35 * votes[:, DAMPING_PCT]).all()
    assert not any(len(fit.notices) for fit in fits)


def test_ringdowns_and_gaps_are_cut_out():
    blows = np.zeros(TICKS)
    blows[[500, 2100]] = 500
    trace = simple_trace(2, drive=blows)
    trace[1200:1400] = trace[3000:3010] = np.nan
    trace[3300:3500] = 0  # frozen
    assert_finds(fit_trace(trace))


@pytest.mark.parametrize("from_s", [0, 900])
def test_a_lasting_tone_is_a_notice_and_never_a_vote(from_s):
    fit = fit_trace(simple_trace(3) + tone(0.42, 20, from_s))
    assert_finds(fit)
    assert vote_near(fit, 0.42) is None
    assert fit.notices[0, [HZ, AMPLITUDE_MHZ]] == pytest.approx([0.42, 20], rel=0.1)


def test_a_tone_in_resonance_hides_its_mode_only_while_it_lasts():
    lasting = fit_trace(simple_trace(4) + tone(0.55, 20))
    assert vote_near(lasting, 0.55) is None
    assert_finds(lasting, (0, 2))
    assert_finds(fit_trace(simple_trace(4) + tone(0.55, 20, 400, 600)))


@pytest.mark.parametrize("spans_s", [[(500, 800)], [(100, 250), (450, 600), (800, 950)]])
def test_a_faint_tone_that_came_and_went_does_not_sharpen_its_mode(spans_s):
    bursts = sum(tone(0.55, 2, *span_s) for span_s in spans_s)
    votes = [vote_near(fit_trace(simple_trace(seed) + bursts), 0.55) for seed in range(10)]
    scores = [(vote[DAMPING_PCT] - 5) / vote[ERROR_PCT] for vote in votes if vote is not None]
    assert len(scores) == 10
    assert max(map(abs, scores)) < 3


def test_a_faint_tone_that_still_sounds_is_a_notice_and_hides_its_mode():
    fit = fit_trace(simple_trace(4) + tone(0.55, 3, 900))
    assert vote_near(fit, 0.55) is None
    assert fit.notices[0, [HZ, AMPLITUDE_MHZ]] == pytest.approx([0.55, 3], rel=0.2)
    assert_finds(fit, (0, 2))


def test_old_calm_does_not_speak_for_a_grid_that_has_been_loud_since():
    trace = simple_trace(5)
    trace[-600:] = 30 * np.random.default_rng(5).standard_normal(600)
    fit = fit_trace(trace)
    assert (fit.state, len(fit.modes)) == ("disturbance_in_progress", 0)


@pytest.mark.parametrize("value", [np.nan, np.inf, 0.0, 1.0, 1e30])
@pytest.mark.parametrize("ticks", [PIECE_TICKS, TICKS])
def test_a_degenerate_trace_gives_an_empty_ballot(value, ticks):
    assert len(fit_trace(np.full(ticks, value)).modes) == 0


def test_phases_say_who_swings_against_whom():
    right = 0
    for seed in range(20):
        rng = np.random.default_rng(seed)
        modal = swings(rng)
        traces = [trace_of(modal.T @ shape, rng) for shape in ([1, 1, 1], [1, -1, 0.7])]
        one, other = (with_phases(fit_trace(trace), trace) for trace in traces)
        for hz, sign in zip(MODES_HZ, (1, -1, 1), strict=True):
            turn = vote_near(one, hz)[PHASE_RAD] - vote_near(other, hz)[PHASE_RAD]
            right += sign * np.cos(turn) > 0
    assert right >= 57


@pytest.fixture(scope="module")
def fits():
    rng = np.random.default_rng(6)
    modal = swings(rng)
    return [fit_trace(trace_of(modal.T @ rng.uniform(0.6, 1.4, 3), rng)) for _ in range(30)]


@pytest.mark.parametrize("attack", ATTACKS)
def test_liars_cannot_move_or_hide_a_clear_mode(fits, attack):
    honest = {area: Participant(fit) for area, fit in enumerate(fits) if area >= 3}
    liars = {area: make_liar(attack, None, area, range(3), 0)(fits[area]) for area in range(3)}
    expected = solve_in_process("ambient", list(honest), 3, honest).modes
    modes = solve_in_process("ambient", range(30), 3, honest | liars).modes
    for mode, reference, true_pct in zip(modes, expected, MODES_PCT, strict=True):
        assert abs(mode.damping_pct - reference.damping_pct) <= 1
        assert mode.damping_interval_pct[0] < true_pct < mode.damping_interval_pct[1]
        assert mode.kind == "natural"


def sensors(mhz):
    hz = 60 + (mhz + 0.5 * np.random.default_rng(0).standard_normal((6, len(mhz)))) / 1000
    return hz, lambda start_s, end_s: hz[:, round(30 * start_s) : round(30 * end_s)].copy()


def test_pieces_join_up_and_shrug_off_bad_sensors_and_fast_swings():
    times_s = np.arange(3000) / 30
    hz, samples = sensors(10 * np.sin(np.pi * times_s) + 10 * np.sin(2 * np.pi * 2.4 * times_s))
    hz[0, 1100:] = 0
    hz[1, ::97] += 0.5
    hz[2] = 60.013
    trace = np.concatenate([make_piece(samples, number) for number in (1, 2, 3)])
    angles = np.pi * TIMES_S[: len(trace)]
    waves = np.c_[np.sin(angles), np.cos(angles)]
    sizes = np.linalg.lstsq(waves, trace)[0]
    assert np.hypot(*sizes) == pytest.approx(10 * gain(np.array(0.5)), rel=0.02)
    assert abs(trace - waves @ sizes).max() < 0.6


def test_a_damaged_or_foreign_slot_costs_only_itself():
    history = History(600)
    for number in range(50, 54):
        history.add(number, np.ones(PIECE_TICKS))
    stored = bytearray(history.to_bytes())
    stored[51 % (600 // PIECE_S) * SLOT.itemsize + 40] ^= 1
    longer = History(1200, bytes(stored[:-7]))
    assert [number in longer for number in range(50, 55)] == [True, False, True, True, False]
    assert History(600, b"not a trace" * 500).fit(53) is None


@pytest.fixture(scope="module")
def samples():
    return sensors(swings(np.random.default_rng(7), 30, 30 * 1400).sum(0))[1]


def tended(path, samples, from_s, until_s):
    area = AreaAmbient(5, 1200, path, samples)
    for now_s in range(from_s, until_s):
        area.tend(now_s)
    return area


def test_an_area_keeps_its_history_over_a_restart(tmp_path, samples):
    path = tmp_path / "area" / "ambient.trace"
    assert tended(path, samples, 50, 700).fit(700)[1] == pytest.approx(700, abs=PIECE_S + 1)
    restarted = tended(path, samples, 730, 733)
    assert len(restarted.fit(732)[0].modes) == 3
    fit, span_s = tended(path, samples, 733, 1300).fit(1300)
    assert span_s == 1200
    assert_finds(fit)


def test_an_old_fit_or_an_old_file_is_not_offered(tmp_path, samples):
    path = tmp_path / "ambient.trace"
    area = tended(path, samples, 50, 400)
    assert area.fit(400) is not None
    assert area.fit(500) is None
    assert area.fit(300) is None
    assert len(tended(path, samples, 1000, 1005).fit(1004)[0].modes) == 0


def test_an_area_with_no_disk_still_votes(tmp_path, samples, caplog):
    (tmp_path / "file").touch()
    with_disk, without = (
        tended(path, samples, 50, 1300).fit(1300)[0]
        for path in (tmp_path / "trace", tmp_path / "file" / "trace")
    )
    assert_finds(without)
    assert np.array_equal(with_disk.modes, without.modes)
    assert len(caplog.records) == 1
