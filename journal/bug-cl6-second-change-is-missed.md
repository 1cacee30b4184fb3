# CL6: while one station's change bit was up, another's change was missed

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A true 200 kV was stored as 100 kV for a minute, or for good if the first station's bit was stuck.

**Cause.** The decoder joined all stations' bits into one, so only the first rise and the last fall were edges.

**Fix.** Each station's bit is followed by itself, and an absent station keeps its last bit. While any bit is up, the area also asks for the configuration every 2 s. A station that changes while its own bit is already up gives no sign at all, so its frames have the old layout until that answer, or until a `udp-listen` device's next configuration frame. Holding every frame while a bit is up was not taken: one stuck bit would make a whole `udp-listen` stream a minute late for good.

**Still open.** A station that changes while its own bit is already up is read with its old layout for up to 2 s and one answer's delay, or until a `udp-listen` device's next configuration. That takes two changes within a minute.

A fix was built and undone. It took a jump of 1% in such a station's phasors for a change, and held the stream until an answer came. No sample was then wrong in the tester's case. But a fault on the grid is the same bytes,
so a swing or mere noise during any change's minute silenced areas and lost frames ([CL31](bug-cl31-fault-stalls-a-stream.md), CL32, CL34). That was worse than the bug. Holding every frame until a later request is answered would need about four configurations a second.
`tests/known/test_streams.py` shows what is left.

**Test.** `test_one_stations_bit_does_not_hide_anothers`, `test_a_device_whose_bit_stays_up_is_asked_again` and the seeded mix in `tests/phasor/test_layout_changes.py`.

**Cost.** A device is asked for its configuration up to 30 more times for each change. A `udp-listen` stream waits at each station's edge.
