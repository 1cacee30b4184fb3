"""Masters from other libraries than the gateway's. Each gives its points, with None if invalid."""

from contextlib import contextmanager
from functools import partial

import c104
from dnp3py import DNP3Config, DNP3Master
from support.waiting import wait_until

from swingwatch.config.control_room import EmsOutput

HEARTBEAT, ALARM_LEVEL, AGE_S, SWING_HZ, FIRST_NAMED, EACH_MODE = 0, 1, 2, 10, 34, 17
ADDRESS, ONLINE = 10, 1


def output(port, allow="127.0.0.1"):
    return EmsOutput(listen={"gateway-0": f"127.0.0.1:{port}"}, allow=[allow])


class Dnp3(DNP3Master):
    def points(self):
        polled = self.read_class(0)
        assert polled.success, polled.error
        return list(self.values_of(polled.analog_inputs).values())

    @staticmethod
    def values_of(inputs):
        return {a.index: a.value / 1000 if a.flags == ONLINE else None for a in inputs}


@contextmanager
def dnp3_master(port):
    master = Dnp3(
        DNP3Config(port=port, outstation_address=ADDRESS, max_retries=0, confirm_required=False)
    )
    # It would ask for link confirmations of its own confirmations, without a reset of the link.
    master._datalink.build_frame = partial(master._datalink.build_frame, confirmed=False, fcv=False)
    with master.connect():
        yield master


class Iec104:
    """After its general interrogation, it knows only what it is told unasked."""

    def __init__(self, connection, count):
        self.connection, self.station = connection, connection.add_station(ADDRESS)
        self.known = [self.station.add_point(1000 + n, c104.Type.M_ME_TF_1) for n in range(count)]

    def points(self):
        return [point.value if point.quality.is_good() else None for point in self.known]


@contextmanager
def iec104_master(port, count):
    client = c104.Client(tick_rate_ms=100, command_timeout_ms=5000)
    master = Iec104(client.add_connection("127.0.0.1", port, c104.Init.NONE), count)
    client.start()
    try:
        wait_until(lambda: master.connection.is_connected)
        master.connection.unmute()  # it forgets STARTDT if it connects before its thread has begun
        wait_until(lambda: master.connection.state == c104.ConnectionState.OPEN)
        assert master.connection.interrogation(ADDRESS)
        yield master
    finally:
        client.stop()
