# JS1: a line with no clear voltage is unwatched, and the record does not say so

**Found by** a model that read the journal and the manual, and then tried it.

**How it showed.** At a station with a 345 kV and a 115 kV bus and no signal map, a line swung by 80 MW. Every record said `quiet`, with nothing unwatched.

**Cause.** The line's power is NaN while its possible voltages differ. `unwatched_sensors` counted only frequencies, so no lost voltage or line ever reached the record.

**Fix.** There are two parts.

- The current is watched. Its apparent power at the lowest possible voltage stands for its MW, so the size is a lower limit and cannot raise a false emergency. It names no source. That caused VI3 and VI4, so [signed power has replaced it](vi3-another-bus-makes-swing-of-power.md).
- A station counts as unwatched if any signal that it offers was not examined. The detector says which of its rows lacked samples, and a stream says which signals have no row. So it does not matter where a signal was lost.

**Tests.** `tests/estimator/detection/test_every_signal.py` has `test_js1_`, and a property test that plants a swing in each kind of signal, at several rates, beside each kind of trouble.
Two tests in `tests/phasor/test_open_lines.py` expected NaN for such a line, and now expect the lower limit.

**Rejected.** Reading the line with the lowest voltage's angle too. Buses that are not in step would give a huge false swing.

**Cost.** Until a map names the voltage, the swing of 80 MW is an alert of 27 MW, and not an emergency. A line that sends exactly 0 A counts as unwatched, as nothing tells that from a lost current.
