"""A concentrator that sends in real time. A frame depends only on its time, so two send the same.

Every 30 s, a disturbance rings a mode of 0.5 Hz and 6%. Each PMU meters one line of 120 MW.
"""

import select
import socket
import threading
import time
from contextlib import suppress
from functools import lru_cache

import numpy as np
from support.pmu import configuration

from swingwatch.phasor.codec.configuration import Phasor, encode_configuration
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import Command, FrameSplitter, decode_command

RATE, EVERY_S, MOST_PMUS = 30, 30, 32
POLE = np.pi * (-0.06 + 1j)


def layout(pmus):
    return configuration(pmus, RATE, phasors=(Phasor("V1"), Phasor("I1", True)))


@lru_cache(16)
def frames_of(second, pmus):
    times_s = second + np.arange(RATE) / RATE
    noise = np.random.default_rng(second).normal(size=(4, MOST_PMUS, RATE))[:, :pmus]
    shape = (0.03 + 0.001 * np.arange(pmus))[:, None] * (-1) ** (np.arange(pmus)[:, None] // 2)
    wave = shape * np.exp(POLE * (times_s % EVERY_S))
    angle_rad = wave.imag + 1e-5 * noise[0]
    content = Layout(layout(pmus)).encode(
        times_s=times_s,
        frequency_hz=60 + (POLE * wave).imag / (2 * np.pi) + 2e-4 * noise[1],
        angle_rad=angle_rad,
        magnitude_v=100_000 + 3 * noise[2],
        currents=(400 + 0.1 * noise[3], angle_rad),
    )
    return FrameSplitter().feed(content)


class Concentrator:
    def __init__(self, host, port, pmus):
        self.host, self.port, self.pmus = host, port, pmus
        self.start()

    def start(self):
        self._stopped = threading.Event()
        server = socket.create_server((self.host, self.port))
        threading.Thread(target=self._accept, args=(server, self._stopped), daemon=True).start()

    def stop(self):
        self._stopped.set()

    def _accept(self, server, stopped):
        with server:
            while not stopped.is_set():
                if select.select([server], [], [], 0.1)[0]:
                    link, _ = server.accept()
                    threading.Thread(target=self._talk, args=(link, stopped), daemon=True).start()

    def _talk(self, link, stopped):
        tick, splitter = None, FrameSplitter()
        with link, suppress(OSError):
            while not stopped.is_set():
                if select.select([link], [], [], 0.02)[0]:
                    if not (received := link.recv(4096)):
                        return
                    for _, command in map(decode_command, splitter.feed(received)):
                        if command == Command.SEND_CFG2:
                            link.sendall(encode_configuration(layout(self.pmus)))
                        elif command == Command.START:
                            tick = tick or int(time.time() * RATE)
                while tick and tick <= time.time() * RATE:
                    link.sendall(frames_of(tick // RATE, self.pmus)[tick % RATE])
                    tick += 1
