"""`watch --after` tells each window as it was."""

import time

from support.records import notice, record

from swingwatch.alarms.judge import alarm_events
from swingwatch.cli.terminal import Terminal
from swingwatch.config import GatewaySettings
from swingwatch.gateway.follow import Published
from swingwatch.protocol.timing import latest_end


def test_xe5_a_window_from_before_an_escalation_does_not_get_its_level(capsys):
    now = latest_end(time.time())
    sizes = {end: 8 if end < now - 40 else 68 for end in range(now - 120, now, 2)}
    records = [record(end, notice("sustained", 1.25, mhz)) for end, mhz in sizes.items()]
    *_, change = alarm_events(records, GatewaySettings(), {})
    (terminal := Terminal(is_json=False)).show_alarms([change.alarm])
    terminal.show(Published(records[30], b"", 1, "", 0.0))
    assert "EMERGENCY" not in capsys.readouterr().out.splitlines()[-1]
