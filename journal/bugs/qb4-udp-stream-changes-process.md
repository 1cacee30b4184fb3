# QB4: a UDP stream loses frames as it changes process

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** Another area's new stream came to share a port. The first area lost 8 frames, and was silent for 40 s.

**Cause.** A shared port belongs to the splitter. The area closed it at once, and the splitter lacked the configuration.

**Fix.** The area reads on, and offers its port with `SO_REUSEADDR` until the splitter has opened it. Both sides must set that option, so a port is still refused to others. The configuration of a `udp-listen` stream is kept in the area's folder, and serves the next process after a gap of under 5 s.

**Open.** When a port is no longer shared, its stream moves back to the area with its configuration. But the splitter closes the port at once, and may itself be stopped, so the frames until the area opens it are lost. That was 2 frames in one live run.

**Tests.** `tests/phasor/test_udp_ports.py`, and `tests/known/test_stream_inputs.py` for what is open.
