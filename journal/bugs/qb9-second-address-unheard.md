# QB9: a stream that is sent to a second address is not heard

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** The area said that there was no data.

**Cause.** It listened only at the address from which it would reach the device.

**Fix.** It listens at every address, and still takes only the device's datagrams. Binding to the interface was not tried, as it would lose a device that sends by another route.

**Tests.** `tests/phasor/test_udp_ports.py`.
