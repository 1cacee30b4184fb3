"""The security log says what was done, and loses nothing unnoticed."""

import json
import os
import resource
import socket
from contextlib import suppress

import pytest
from support.gateway import until

from swingwatch.config import NodeContext
from swingwatch.gateway import security_log
from swingwatch.gateway.tokens import add_token
from tests.gateway.api.test_sign_in import logged, post


async def entries_of_shelving(rig, person, query="", **form):
    """The answer's status, and all that is logged, without what differs between any two people."""
    token = add_token(rig.root, person, "operator")
    status, _ = await post(rig, f"/v1/alarms/shelve{query}", token, **form)
    rig.gateways[0].security.note(f"after {person}", None)
    await until(lambda: logged(rig, f"after {person}"))
    files = sorted((rig.root / security_log.FOLDER).iterdir())
    entries = [json.loads(line) for path in files for line in path.read_text().splitlines()]
    return status, [e | {"time": "", "person": ""} for e in entries if e["person"] == person]


@pytest.fixture
async def serving(rig):
    rig.publish()
    await rig.start(0)
    await rig.settled()
    return rig


async def test_ot6_a_shelving_that_is_sent_as_a_form_is_logged_with_its_band(serving):
    _, entries = await entries_of_shelving(serving, "day", from_hz="0.125", to_hz="0.875")
    assert "0.875" in str(entries)


async def test_ot7_a_refused_shelving_is_not_logged_like_one_that_was_done(serving):
    done = await entries_of_shelving(serving, "day", "?areas=1")
    serving.links[0].cut = True
    refused = await entries_of_shelving(serving, "night", "?areas=1")
    if (done[0], refused[0]) != (200, 503):
        pytest.fail(f"the answers were {done[0]} and {refused[0]}")
    assert done[1] != refused[1]


async def test_ot8_a_disk_that_is_full_for_a_moment_tears_no_entry(rig):
    def write(line):
        security_log.WRITERS["its file"](NodeContext(rig.root, rig.config, "gateway-0"), line)

    first, second, third = (json.dumps({"action": "shelve", "person": name}) for name in "abc")
    write(first)
    (path,) = (rig.root / security_log.FOLDER).iterdir()
    # The limit holds for the whole process, so a hole puts it beyond the end of any other file.
    os.truncate(path, size := 1 << 28)
    waiting, usual = [second, third], resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size + 10, usual[1]))
    try:
        with suppress(OSError):  # the log's thread then tries the same entry again
            write(second)
            waiting.remove(second)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, usual)
    for line in waiting:
        write(line)
    with path.open() as file:
        path.unlink()
        file.seek(size)
        assert file.read().splitlines()[-2:] == [second, third]


async def test_xs11_a_syslog_port_where_nothing_listens_is_named(rig, caplog):
    with socket.socket(type=socket.SOCK_DGRAM) as deaf:
        deaf.bind(("127.0.0.1", 0))
        deaf.connect(deaf.getsockname())  # it keeps the port, and the kernel refuses all others
        rig.config.gateway.syslog = "udp://{}:{}".format(*deaf.getsockname())
        for _ in range(5):
            security_log.note_command(rig.root, rig.config, "token add")
    assert "cannot be written to syslog" in caplog.text
