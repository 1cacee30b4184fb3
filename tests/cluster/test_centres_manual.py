"""The layouts and the commands for two control centres, taken from the manual."""

import shutil
import signal
import time
import tomllib

import pytest
from support.manual import examples
from support.site import API_PORT, FIRST_PORT, fetch, patiently, within

pytestmark = pytest.mark.slow

[WITNESS] = examples("deployment.md", "With a witness", "toml")
[NO_WITNESS] = examples("deployment.md", "With no witness", "toml")
PROMOTE_MAIN, PROMOTE_BACKUP, WAIT = (
    line.removeprefix("swingwatch ").strip()
    for heading in ("Promote a control centre", "When a centre returns")
    for line in examples("recovery.md", heading)
)
SWING_AT_S = 40
SWING = f'events = [{{ kind = "forced", at_s = {SWING_AT_S}, for_s = 600, size_mhz = 40 }}]'


def run(site, line):
    return site.must(*(site.operator if word == "operator" else word for word in line.split()))


def describe(site, layout):
    (site.folder / "swing.toml").write_text(SWING)
    text = (
        f"first_port = {FIRST_PORT}\napi_port = {API_PORT}\n"
        f'simulation = {{ areas = 4, scenario = "swing.toml" }}\n{layout}'
        'grid = { host = "198.51.100.200", roles = ["sensors", "simulated-areas"] }\n'
    ).replace("198.51.100", site.subnet)
    (site.folder / "cluster.toml").write_text(text)
    site.machines = tomllib.loads(text)["machines"]
    site.numbers = {name: int(m["host"].split(".")[-1]) for name, m in site.machines.items()}
    return site.must("init", site.folder / "cluster.toml", "--dir", site.root)


def launch(site, layout, said="Every record and sample is in"):
    assert said in describe(site, layout)
    site.install()
    site.start(*site.machines)
    run(site, WAIT)


def get(site, centre, path):
    return fetch(f"http://{site.host(f'{centre}-1')}:{API_PORT}/v1/{path}") or {}


def lose(site, centre):
    """Gives a check that the other centre has all that this one had shown, and goes on."""
    other = "backup" if centre == "main" else "main"
    records = site.records(f"{centre}-1")
    from_s, _ = patiently(lambda: get(site, centre, "areas/0/acknowledged"))["ranges"][-1]
    site.stop(f"{centre}-1", f"{centre}-2", how=signal.SIGKILL)

    def check():
        now_s = time.time()

        def has_every_sample():
            ranges = get(site, other, "areas/0/acknowledged").get("ranges", [])
            return any(start <= from_s and now_s < end for start, end in ranges)

        assert within(30, has_every_sample)
        span = "--from", from_s, "--to", now_s, "--out", site.folder / f"{now_s}.c37"
        site.must("replay", "--dir", site.operator, "--area", 0, *span)
        assert within(30, lambda: max(site.records(f"{other}-1"))[0] > now_s)
        after = site.records(f"{other}-1")
        assert records == {key: after.get(key) for key in records}
        assert {end for end, _ in after} == set(range(min(after)[0], max(after)[0] + 1, 2))

    return check


def test_with_a_witness_each_centre_is_lost_in_turn_and_one_is_rebuilt(site):
    launch(site, WITNESS)
    lose(site, "main")()
    for machine in ("main-1", "main-2"):
        shutil.rmtree(site.folder / machine / "data")
    site.start("main-1", "main-2")
    run(site, WAIT)
    lose(site, "backup")()


def test_with_no_witness_each_centre_is_promoted_in_turn(site):
    launch(site, NO_WITNESS)
    for centre, command in (("main", PROMOTE_BACKUP), ("backup", PROMOTE_MAIN)):
        check = lose(site, centre)
        run(site, command)
        check()
        site.start(f"{centre}-1", f"{centre}-2")
        run(site, WAIT)


def test_a_cluster_with_three_members_in_two_sites_becomes_two_centres(site):
    uneven = NO_WITNESS.replace('first_centre = "main"', "")
    uneven = uneven.replace('"backup", roles = ["ledger", ', '"backup", roles = [')
    launch(site, uneven, said="STOPS ALL RECORDS")
    describe(site, NO_WITNESS)
    site.install("operator")
    waiting = ["backup-2", "backup-1", "main-1", "main-2", "grid"]
    while waiting:
        site.install(waiting.pop(0))
        assert site.wait(90, "--not-yet", *waiting) is None
    check = lose(site, "main")
    run(site, PROMOTE_BACKUP)
    check()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_survivor_that_is_not_promoted_shows_a_swing_and_raises_its_alarm(site, restarts):
    launch(site, NO_WITNESS)
    lose(site, "main")
    if restarts:
        site.restart("backup-1")

    def unrecorded_alarms():
        alarms = get(site, "backup", "alarms").get("alarms", [])
        return [each for each in alarms if each["areas"] and each["recorded"] is False]

    assert within(SWING_AT_S + 40, unrecorded_alarms), get(site, "backup", "swings")
    assert within(10, lambda: get(site, "backup", "swings").get("swings"))
    assert get(site, "backup", "alarms")["shelved"] is None
    assert "Unrecorded." in str(get(site, "backup", "overview"))  # which the console draws
