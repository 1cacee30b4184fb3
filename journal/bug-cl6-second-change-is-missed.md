# CL6: while one station's change bit was up, another's change was missed

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A true 200 kV was stored as 100 kV for a minute, or for good if the first station's bit was stuck.

**Cause.** The decoder joined all stations' bits into one, so only the first rise and the last fall were edges.

**Fix.** Each station's bit is followed by itself, and an absent station keeps its last bit. While any bit is up, the area also asks for the configuration every 2 s.

A station that changes while its own bit is already up makes no edge, and its frames had the old layout until that answer. But a wrong layout shows as a jump in the values. So where the device can be asked, a jump of over 1% in a phasor of such a station is a break too (`phasor/jumps.py`). A phasor that already jumped in the last second is left out, so noise holds nothing up.

**Still open.** Such a change is missed until the next configuration in two cases.

- The stream is `udp-listen`. The frames after a halved scale are the same bytes as those after a fault that halves the voltage, so a reader must hold both or neither. To hold them would hide a disturbance for up to a minute, and to hold every frame while a bit is up would make a stream with one stuck bit a minute late for good.
- The values do not jump by 1%, or were already jumping. The old layout is then used for up to 2 s and one answer's delay. Holding every frame until a later request is answered would end that. It was not built: to be in time for a window's 0.5 s it needs about four configurations a second, for as long as any bit is stuck, and each is the size of many data frames.

**Test.** `test_one_stations_bit_does_not_hide_anothers`, `test_a_device_whose_bit_stays_up_is_asked_again` and the seeded mix in `tests/phasor/test_layout_changes.py`, and `tests/phasor/test_silent_changes.py`. `tests/known/test_streams.py` shows the first open case.

**Cost.** A device is asked for its configuration up to 30 more times for each change. A `udp-listen` stream waits at each station's edge. A fault at a station whose bit is up delays its stream by one answer, and its frames are decoded once more.
