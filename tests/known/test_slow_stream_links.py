"""An estimate gets its label when it is written, so little may wait ahead of it."""

import asyncio
import socket
import ssl

import pytest
import uvloop
from support.gateway import PATIENCE_S, gateway_rig, mode, until
from support.known import xfail_always

from swingwatch.gateway.api import stream
from swingwatch.gateway.tokens import add_token
from tests.gateway.api.test_access import use_tls

HIDDEN = xfail_always(reason="QH1: 64 KiB more wait under TLS, where the stream cannot see them")


@pytest.mark.parametrize("has_tls", [False, pytest.param(True, marks=HIDDEN)])
def test_qh1_an_estimate_is_not_queued_as_current_behind_a_backlog(tmp_path, monkeypatch, has_tls):
    """The backlog is about 75 kB, which takes 6 s at 100 kbit/s."""
    monkeypatch.setattr(stream, "UNDELIVERED_S", 600)  # a slow link goes on delivering

    def connect(port, token):
        link = socket.socket()
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        link.settimeout(PATIENCE_S)
        link.connect(("127.0.0.1", port))
        if has_tls:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
            link = tls.wrap_socket(link)
        link.sendall(b"GET /v1/stream?after=0 HTTP/1.0\r\nAuthorization: Bearer %b\r\n\r\n" % token)
        return link

    def last_label(link):
        with link.makefile("rb") as lines:
            return next(line for line in lines if b"event" in line and next(lines) == b"id: 13\n")

    async def resume():
        async with gateway_rig(tmp_path) as rig:
            if has_tls:
                use_tls(rig)
            token = add_token(rig.root, "desk", "viewer").encode()
            rig.publish(mode(shape=bytes(4200)), count=13)
            await rig.start(0)
            await rig.settled()
            with await asyncio.to_thread(connect, rig.nodes[0].port, token) as link:
                (client,) = await until(lambda: list(rig.gateways[0].feed.subscribers.all))
                await until(
                    lambda: client.sequence == 13 or client.transport.get_write_buffer_size()
                )
                rig.now_s = rig.end + 6
                return await asyncio.to_thread(last_label, link)

    assert uvloop.run(resume()) == b"event: late\n"
