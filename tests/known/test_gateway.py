"""Open bugs of the gateway and its clients."""

import asyncio
import errno
import multiprocessing
import shutil
from contextlib import aclosing

import pytest
from support import pmu
from support.alarms import book
from support.gateway import until
from support.known import xfail_always, xfail_live
from support.records import mode, notice

from swingwatch.cli import terminal
from swingwatch.cluster.certificates import certify_all, revoke
from swingwatch.config import NamedMode
from swingwatch.errors import UserError
from swingwatch.gateway import tokens
from swingwatch.gateway.follow import follow
from swingwatch.gateway.tokens import add_token, holder_of, revoke_token
from swingwatch.phasor.codec.configuration import Configuration, Station


@xfail_always(reason="GW14: one failed read locks everyone out")
def test_gw14_one_failed_read_of_the_tokens_does_not_lock_everyone_out(tmp_path, monkeypatch):
    token = add_token(tmp_path, "day", "operator")

    def out_of_descriptors(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    with monkeypatch.context() as briefly:
        briefly.setattr(tokens, "load_holders", out_of_descriptors)
        holder_of(tmp_path, token)
    assert holder_of(tmp_path, token) is not None


def _revoke_with_the_others(root, name, start):
    start.wait()
    revoke_token(root, name)


@xfail_live(reason="GW14: simultaneous revocations are lost")
def test_gw14_tokens_that_are_revoked_at_the_same_time_are_all_revoked(tmp_path):
    given = {name: add_token(tmp_path, name, "operator") for name in "abcdefgh"}
    forks = multiprocessing.get_context("fork")
    start = forks.Barrier(len(given))
    commands = [
        forks.Process(target=_revoke_with_the_others, args=(tmp_path, name, start), daemon=True)
        for name in given
    ]
    for command in commands:
        command.start()
    for command in commands:
        command.join(30)
    assert [command.exitcode for command in commands] == [0] * len(given)
    assert [name for name, token in given.items() if holder_of(tmp_path, token)] == []


@xfail_live(reason="GW21: modes get the wrong name and number")
async def test_gw21_an_export_names_each_mode_by_the_band_that_it_was_in(rig):
    rig.config.gateway.modes = [
        NamedMode(name="North-South", from_hz=0.20, to_hz=0.30),
        NamedMode(name="East-West", from_hz=0.30, to_hz=0.40),
    ]
    await rig.start(0)
    first_end = rig.publish(mode(hz=0.27)).slot.end
    for step in range(60):
        rig.publish(mode(hz=0.27 + 0.001 * step))
    await rig.settled()
    row = (await rig.get(f"/v1/export.csv?from={first_end}&to={first_end}")).body.splitlines()[1]
    assert b"North-South" in row, row


@xfail_live(reason="GW21: modes get the wrong name and number")
async def test_gw21_a_steady_mode_keeps_its_number_while_others_come_and_go(rig):
    await rig.start(0)
    first_end = rig.publish(mode(hz=0.25)).slot.end
    for step in range(32):
        kind = "forced" if step % 2 else "natural"
        rig.publish(mode(hz=0.25), mode(hz=0.4 * 1.09 ** (step // 2), kind=kind))
    rig.publish(mode(hz=0.25))
    await rig.settled()
    rows = (await rig.get("/v1/trend")).json["rows"]
    assert rows[0]["end"] == first_end
    assert {row["modes"][0]["id"] for row in rows} == {1}


@xfail_live(reason="GW24: clients accept a gateway's revoked key")
async def test_gw24_a_client_refuses_a_gateways_key_that_was_replaced(rig):
    folder = rig.root / "certificates" / "cluster"
    for suffix in ("pem", "key"):
        shutil.copy(folder / f"gateway-0.{suffix}", rig.root / f"leaked.{suffix}")
    rig.config.revoked = sorted(revoke(rig.root, rig.config, ["gateway-0"]))
    certify_all(rig.root, rig.config)
    assert (folder / "gateway-0.key").read_bytes() != (rig.root / "leaked.key").read_bytes()
    rig.config.gateway.tls_certificate, rig.config.gateway.tls_key = "leaked.pem", "leaked.key"
    token, url = add_token(rig.root, "desk", "operator"), rig.urls[0].replace("http", "https")
    rig.publish(mode())
    await rig.start(0)
    async with aclosing(follow([url], 0, token=token, authority=folder / "authority.pem")) as items:
        with pytest.raises(UserError, match="certificate"):
            await anext(items)


@xfail_live(reason="CL14: waveforms joins stations of one name")
async def test_cl14_each_trace_holds_the_samples_of_one_station(rig):
    """Three PMUs have their maker's name. They read 60.01, 60.02 and 60.03 Hz, and one stops."""
    start_s = pmu.ORIGIN_S

    def runs_of(area, from_s, to_s):
        for number in (1, 2, 3):
            config = Configuration(number, (Station("STATION A", number),), 30)
            span = from_s - start_s, min(to_s - start_s, 25 if number == 1 else 99)
            if span[0] < span[1]:
                frames = pmu.frames(config, *span, frequency_hz=60 + number / 100)
                yield pmu.run_of(config, frames, stream=str(number))

    rig.stores.runs_of = runs_of
    await rig.start(0)
    read = (await rig.get(f"/v1/areas/0/waveforms?from={start_s}&to={start_s + 45}")).json
    sources = [{round(hz, 2) for hz in each["frequency_hz"] if hz} for each in read["stations"]]
    assert sorted(map(sorted, sources)) == [[60.01], [60.02], [60.03]]


@xfail_live(reason="CL20: watch misses an alarm that came and went during a cut")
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
