import pytest

from swingwatch.errors import UserError
from swingwatch.simulator.liars import make_liar
from swingwatch.simulator.scenario import load_scenario, scenario_names
from swingwatch.simulator.world import World


@pytest.mark.slow
@pytest.mark.parametrize("name", scenario_names())
def test_named_scenarios_run_within_the_hostile_budget(name):
    for seed in range(3):
        world = World(load_scenario(name), 40, seed)
        assert len(world.hostile) <= 4
        assert all(make_liar(liar.attack, None, 0, [], 0) for liar in world.liars)


@pytest.mark.parametrize("seed", range(5))
def test_most_windows_of_the_default_scenario_are_answerable(seed):
    world = World(load_scenario("default"), 40, seed)
    answerable = [end_s for end_s in range(20, 200, 2) if world.answerable(end_s)]
    assert answerable[0] <= 30
    assert len(answerable) > 45


def test_a_file_saved_on_windows_reads_the_same(tmp_path):
    path = tmp_path / "trip.toml"
    path.write_bytes('\ufeff[[events]]\r\nkind = "trip"\r\nat_s = 12\r\n'.encode())
    assert load_scenario(path).events[0].at_s == 12


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"[[events]]\nkind = 'meteor'\nat_s = 1", "meteor"),
        (b"[[events]]\nkind = 'trip'\nat_s = nan", "at_s"),
        (b"[[events]]\nkind = 'trip'\nat_s = 1\nevery_s = 0", "every_s"),
        (b"[[events]]\nkind = 'trip'\nat_s = 1\narea = 10", "area 10"),
        (b"[[events]]\nkind = 'forced'\nat_s = 1\nmode = 50", "mode 50"),
        (b"[[events]]\nkind = 'forced'\nat_s = 1\nevery_s = 9", "for_s"),
        (b"[grid]\nfamly = 'stiff'", "famly"),
        (b"[[forgeries]]\nkind = 'calm'\ncount = 1\nshare = 0.1", "only one"),
        (b"[[forgeries]]\nkind = 'calm'\ncount = 11", "11"),
        (b"[[link_faults]]\nkind = 'loss'\nstrength = 5", "0 to 1"),
        (b"", "empty"),
        (b"format = 2", "format 2"),
        (b"at_s 3", "line 1"),
        ("description = 'x'".encode("utf-16"), "UTF-8"),
    ],
)
def test_a_bad_file_gets_one_line_that_names_the_cause(tmp_path, content, cause):
    path = tmp_path / "bad.toml"
    path.write_bytes(content)
    with pytest.raises(UserError, match=cause) as raised:
        World(load_scenario(path), 10, 0)
    assert "\n" not in str(raised.value)


def test_an_unknown_name_lists_the_known_ones():
    with pytest.raises(UserError, match="slow-poisoning"):
        load_scenario("slow_poisoning")


def test_a_scenario_nested_too_deeply_is_a_clear_error(tmp_path):
    (path := tmp_path / "deep.toml").write_text("events = " + "[" * 5000)
    with pytest.raises(UserError, match="deep"):
        load_scenario(path)
