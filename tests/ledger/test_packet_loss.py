import socket
from contextlib import ExitStack

from swingwatch.ledger import packet_loss


def test_counters_follow_real_connections_with_few_searches(monkeypatch):
    asked, ask = [], packet_loss._asked
    monkeypatch.setattr(packet_loss, "_asked", lambda *own: asked.append(own[0]) or ask(*own))
    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        port = packet_loss._Port(server.getsockname()[1])

        def accepted():
            stack.enter_context(socket.create_connection(server.getsockname()))
            return stack.enter_context(server.accept()[0])

        def sent():
            return sorted(totals[1] for _, _, totals in packet_loss._connections(port))

        first = accepted()
        (before,) = sent()
        first.send(b"x")
        assert sent() == [before + 1] and asked.count(packet_loss._DUMP) == 2
        first.close()
        accepted()
        assert sent() == [before]
        accepted()
        assert len([sent() for _ in range(packet_loss.SEARCH_EVERY)][-1]) == 2
