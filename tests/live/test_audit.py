"""The `audit` command, on records that a real cluster has published."""

import json

import pytest
from msgspec.structs import replace

from swingwatch.cli import audit as command
from swingwatch.cli.main import dispatch
from swingwatch.errors import UserError
from swingwatch.ledger.chain import Entry
from swingwatch.ledger.client import Ledger


@pytest.fixture
def record(published):
    return published[-1].record


@pytest.fixture
def audit(cluster, published, capsys):
    """Not in the first seconds, while ledger members are still joining."""

    def run(*options):
        dispatch(["audit", f"--dir={cluster.root}", *options])
        return capsys.readouterr().out

    return run


def chosen(record):
    return f"--window={record.window.end}", f"--version={record.version}"


def test_a_published_estimate_agrees_with_its_samples(audit, record):
    report = json.loads(audit(*chosen(record), "--json"))
    assert report["chain"]["records"] >= record.sequence
    assert report["window"]["areas_replayed"] >= len(record.contributing) - record.hostile_budget
    assert [mode["agrees"] for mode in report["window"]["modes"]] == [True] * len(record.modes)
    lines = audit(*chosen(record)).splitlines()
    assert lines[0].startswith("chain intact")
    assert sum(line.endswith(": agrees") for line in lines) == len(record.modes)


def test_a_record_that_its_samples_do_not_support_fails(audit, record, monkeypatch, capsys):
    async def forged(*_):
        mode = record.modes[0]
        return replace(record, modes=[replace(mode, damping_pct=mode.damping_pct + 3)])

    monkeypatch.setattr(command, "_find", forged)
    with pytest.raises(UserError, match="does not match its samples"):
        audit(*chosen(record))
    assert "DIFFERS" in capsys.readouterr().out


def test_leaving_out_more_areas_than_the_budget_proves_nothing(audit, record):
    absent = ",".join(map(str, record.contributing[: record.hostile_budget + 1]))
    with pytest.raises(UserError, match="too many areas are left out"):
        audit(*chosen(record), f"--without={absent}")


def test_an_altered_record_breaks_the_chain(audit, published, monkeypatch):
    honest_page = Ledger.page

    async def page(ledger, after_sequence):
        first, *rest = await honest_page(ledger, after_sequence)
        return [Entry(first.sequence, first.body + b" "), *rest]

    monkeypatch.setattr(Ledger, "page", page)
    with pytest.raises(UserError, match="chain is broken"):
        audit()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--version=1"], "need --window"),
        (["--window=101"], "even number"),
        (["--window=100"], "no record for the window that ends at 100"),
        (["--window=100", "--without=20"], "no area 20"),
    ],
)
def test_a_bad_request_is_named(audit, options, message):
    with pytest.raises(UserError, match=message):
        audit(*options)
