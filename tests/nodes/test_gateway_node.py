"""A gateway's process."""

import sys
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

from swingwatch.nodes import gateway


async def test_nj20_a_busy_thread_costs_a_thousand_clients_a_tenth_of_a_second(monkeypatch):
    """Each write with TLS can wait one switch interval for the interpreter."""
    waits_s, usual_s = [], sys.getswitchinterval()
    serve = AsyncMock(side_effect=lambda _: waits_s.append(sys.getswitchinterval()))
    parts = {"Ledger": nullcontext, "Archive": nullcontext, "Gateway": Mock(), "serve": serve}
    for name, part in (parts | {"_collect_between_records": AsyncMock()}).items():
        monkeypatch.setattr(gateway, name, part)
    try:
        await gateway.run(None)
    finally:
        sys.setswitchinterval(usual_s)
    assert 1000 * waits_s[0] < 0.11
