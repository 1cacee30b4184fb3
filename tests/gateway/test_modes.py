"""One answer for each mode."""

import pytest
from msgspec.structs import replace
from support.records import mode, record, withheld

from swingwatch.config import GatewaySettings
from swingwatch.gateway.modes import known_modes
from swingwatch.gateway.recent import Recent

NOW = 10_000
CALM = mode(damping=9, error=1, span_s=3600)
FALLING = replace(withheld(backed=(0, 7)), reason="model_fails")


def ambient(end, *entries):
    return record(end, *entries, series="ambient")


def answer(*records):
    recent = Recent(GatewaySettings())
    for each in records:
        recent.add(each, [1] * len(each.modes))
    (known,) = known_modes(recent, NOW, recent.newest.get)
    return known.answer


def test_a_fresh_ringdown_is_the_best_reading_of_its_mode_and_an_old_one_is_not():
    fresh = answer(record(NOW - 40, mode(damping=8)), ambient(NOW - 4, CALM))
    assert (fresh.series, fresh.damping_pct, fresh.age_s, fresh.lag_s) == ("window", 8, 40, 50)
    old = answer(record(NOW - 3000, mode(damping=8)), ambient(NOW - 4, CALM))
    assert (old.series, old.damping_pct, old.age_s, old.lag_s) == ("ambient", 9, 4, 1804)


def test_an_older_ringdown_narrows_the_ambient_range_while_nothing_has_changed():
    def now(ago_s=120, backed=(6, 14), span_s=3600, **more):
        held = withheld(backed=backed, span_s=span_s, **more)
        return answer(record(NOW - ago_s, mode(damping=8)), ambient(NOW - 4, held))

    assert (now().damping_pct, now().ringdown_at, now().age_s) == (8, NOW - 120, 4)
    assert now(500).damping_range_pct[1] > now().damping_range_pct[1]
    assert now(500).damping_range_pct[0] == 6  # JE42: it may have slid since
    for changed in (now(span_s=60), now(backed=(5.5, 7.9)), now(backed=(2, 14), fell_from_pct=9)):
        assert changed.damping_pct is changed.ringdown_at is None


def test_zm1_the_allowance_for_a_slide_lets_no_old_ringdown_displace_an_ambient_figure():
    healthy = replace(mode(damping=7.2, span_s=3600), damping_interval_pct=(3.4, 8.4))
    now = answer(record(NOW - 120, mode(damping=4.5, error=1)), ambient(NOW - 4, healthy))
    assert (now.damping_pct, now.ringdown_at) == (7.2, None)


@pytest.mark.parametrize(("pct", "warns"), [(3.5, True), (8, False)])
def test_zm2_a_ringdowns_figure_warns_as_well_when_it_narrows_an_ambient_range(pct, warns):
    wide = withheld(backed=(2, 14), span_s=3600, may_be_poorly_damped=False)
    now = answer(record(NOW - 120, mode(damping=pct)), ambient(NOW - 4, wide))
    assert (now.damping_pct, now.ringdown_at, now.warns) == (pct, NOW - 120, warns)


@pytest.mark.parametrize(("ago_s", "pct"), [(300, 2), (900, 9)])
def test_a_ringdown_that_showed_a_fall_stands_until_the_ambient_series_can_have_followed(
    ago_s, pct
):
    assert answer(record(NOW - ago_s, mode(damping=2)), ambient(NOW - 4, CALM)).damping_pct == pct


def test_dy1_a_warning_takes_the_place_of_the_figures_before_it():
    fallen = withheld(backed=(1, 9), fell_from_pct=9)
    now = answer(record(NOW - 30, mode()), ambient(NOW - 12, CALM), ambient(NOW - 4, fallen))
    assert (now.damping_pct, now.damping_range_pct, now.warns) == (None, (1, 9), True)


def test_je48_the_warning_of_a_fall_stands_until_the_mode_reads_as_safe():
    def later(ago_s, *backed):
        return ambient(NOW - ago_s, withheld(backed=backed, may_be_poorly_damped=False))

    fell = ambient(NOW - 28, withheld(backed=(1, 7), fell_from_pct=9))
    assert answer(fell, later(20, 1.2, 8), later(12, 1.3, 11), later(4, 1, 8)).warns
    assert not answer(fell, later(12, 5, 12), later(4, 1, 8)).warns
    assert answer(fell, later(12, 1.9, 17), later(4, 1, 8)).warns
    assert not answer(later(4, 1, 8)).warns


def test_the_newest_ambient_record_speaks_for_its_series_whatever_its_date():
    figure = mode(damping=9, error=1, span_s=3600, describes_until=NOW - 30)
    held = withheld(backed=(2, 14), describes_until=NOW - 30)
    assert answer(ambient(NOW - 12, figure), ambient(NOW - 4, held)).damping_pct is None


def test_the_newest_windows_range_counts_only_if_it_is_worse_news():
    before = ambient(NOW - 8, CALM)
    assert answer(before, record(NOW - 2, withheld(backed=(7, 8)))).series == "ambient"
    assert answer(before, record(NOW - 2, withheld(backed=(0, 3)))).damping_range_pct == (0, 3)


def test_a_range_beside_a_certified_mode_is_another_mode():
    recent = Recent(GatewaySettings())
    recent.add(ambient(NOW, CALM, withheld(0.275, backed=(6, 12))), [1])
    assert [each.id for each in known_modes(recent, NOW, recent.newest.get)] == [1, None]


async def test_sn2_a_withheld_mode_is_listed_with_its_range(rig):
    await rig.start(0)
    rig.publish()
    rig.shared.append(ambient(rig.end, CALM, withheld(0.62, backed=(7.5, 14))))
    rig.publish()
    await rig.settled()
    certified, held = (await rig.get("/v1/modes")).json["modes"]
    assert (certified["id"], certified["now"]["damping_pct"]) == (1, 9)
    assert (held["id"], held["now"]["damping_range_pct"]) == (None, [7.5, 14])
    assert certified["now"]["current"] and held["now"]["current"]
    metrics = (await rig.get("/metrics")).body.decode()
    assert 'mode_now_damping_low_pct{mode="0.62 Hz",name="Unidentified mode"} 7.5' in metrics
    assert metrics.count("mode_now_damping_pct{") == 1
    rig.publish(count=40)
    await rig.settled()
    assert b"\nswingwatch_mode_now" not in (await rig.get("/metrics")).body
    assert not any(each["now"]["current"] for each in (await rig.get("/v1/modes")).json["modes"])


def test_je2_a_safe_figure_does_not_outlast_a_ringdowns_warning():
    safe, fell = record(NOW - 20, mode(damping=6.5)), record(NOW - 10, FALLING)
    vague = record(NOW - 2, withheld(backed=(-2, 15), may_be_poorly_damped=False))
    for later in ([], [record(NOW - 2)], [vague], [ambient(NOW - 4, CALM)]):
        now = answer(safe, fell, *later)
        assert (now.damping_pct, now.damping_range_pct, now.warns) == (None, (0, 7), True)
    assert answer(ambient(NOW - 14, CALM), fell, record(NOW - 2), ambient(NOW - 4, CALM)).warns


def test_je2_a_better_reading_or_a_revision_ends_a_warning():
    safe, fell = record(NOW - 20, mode(damping=6.5)), record(NOW - 10, FALLING)
    for later in (
        record(NOW - 2, mode(damping=6.6, error=0.5, describes_until=NOW - 12)),
        record(NOW - 2, withheld(backed=(5.5, 9))),
        record(NOW - 10, version=2),
    ):
        now = answer(safe, fell, later)
        assert (now.damping_pct, now.warns) == (6.5, False)


def test_a_warning_that_a_safe_figure_has_ended_does_not_come_back_with_a_low_tail():
    safe, again = (record(NOW - ago_s, mode(damping=6.5, error=2 / ago_s)) for ago_s in (20, 6))
    tail = record(NOW - 2, mode(damping=4.9, error=1.2, amplitude=2))
    assert not answer(safe, record(NOW - 10, FALLING), again, tail).warns


@pytest.mark.parametrize(("pct", "warns"), [(1, True), (4.5, True), (6.5, False)])
def test_ot3_a_mode_that_is_certified_under_its_limit_warns(pct, warns):
    assert answer(record(NOW - 2, mode(damping=pct))).warns == warns


def test_vg3_a_faint_tail_that_reads_a_little_low_does_not_displace_the_sharp_figure():
    tail = record(NOW - 2, mode(damping=4.9, error=1.2, amplitude=2))
    now = answer(record(NOW - 10, mode(damping=6.5)), tail)
    assert (now.damping_pct, now.warns) == (6.5, False)


@pytest.mark.parametrize("pct", [7, 2.5])
@pytest.mark.parametrize("reason", ["too_uncertain", "too_few_witnesses"])
def test_vg3_vg5_nor_does_a_tail_that_is_too_faint_to_measure(pct, reason):
    tail = record(NOW - 4, replace(withheld(amplitude=4, backed=(-2.5, 15)), reason=reason))
    for later in ([], [record(NOW - 2)]):
        now = answer(record(NOW - 20, mode(damping=pct)), tail, *later)
        assert (now.damping_pct, now.warns) == (pct, pct < 5)


@pytest.mark.parametrize("series", ["window", "ambient"])
def test_vx4_a_new_ringdown_that_is_certified_under_its_limit_warns(series):
    recent, span = Recent(GatewaySettings()), {"span_s": 3600} if series == "ambient" else {}
    recent.add(record(9980, mode(damping=5.9, error=0.3, **span), series=series), [1])
    recent.add(record(9998, mode(damping=3.5, error=1, amplitude=200)), [1])
    (known,) = known_modes(recent, 10_000, recent.newest.get)
    assert known.answer.warns


def test_vx6_a_faint_tail_whose_model_fails_leaves_no_warning():
    recent = Recent(GatewaySettings())
    recent.add(record(9994, mode(damping=6.1, amplitude=40)), [1])
    recent.add(
        record(9996, replace(withheld(amplitude=2, backed=(0, 10.7)), reason="model_fails")), []
    )
    recent.add(record(9998), [])
    (known,) = known_modes(recent, 10_000, recent.newest.get)
    assert not known.answer.warns


UNDAMPED = replace(withheld(backed=(-0.1, 0.2)), reason="forced_or_undamped")
STEADY = replace(UNDAMPED, steady=True)


@pytest.mark.parametrize(
    ("tone", "is_current"), [(mode(damping=0, kind="forced"), True), (STEADY, False)]
)
def test_xk4_a_tone_does_not_speak_for_the_mode_beneath_it(tone, is_current):
    recent = Recent(GatewaySettings())
    recent.add(record(NOW - 50, mode(damping=6)), [1])
    recent.add(record(NOW - 4, UNDAMPED), [])
    recent.add(last := record(NOW - 2, tone), [2] * len(last.modes))
    (own,) = (m for m in known_modes(recent, NOW, recent.newest.get) if m.kind == "natural")
    assert (own.answer.damping_pct, own.answer.warns, own.is_current) == (6, False, is_current)


@pytest.mark.parametrize("warning", [withheld(backed=(1, 3)), replace(FALLING, falling_from_pct=4)])
def test_a_steady_swing_does_not_take_back_a_modes_own_warning(warning):
    healthy = record(NOW - 50, mode(damping=8))
    now = answer(healthy, record(NOW - 20, warning), record(NOW - 2, STEADY))
    assert now.warns and now.damping_range_pct == warning.damping_range_pct


def test_a_poor_ringdown_is_not_lost_in_what_an_ambient_interval_allows_for_a_slide():
    wide = replace(CALM, damping_interval_pct=(4.2, 11))
    assert answer(record(NOW - 200, mode(damping=4)), ambient(NOW - 4, wide)).warns
