# Which phasors to read, and how to ask for them

## Problem

0.3.0 looked for `POS`, `+` or `I1` anywhere in a name. "MARIPOSA I" then counted as the positive sequence, and the station's
other lines were dropped. So was a second line named `I2`. With `U0` first, the voltage was noise. Each case named the wrong
source, or none.

## Choice

CFG-3 says which component a phasor is, and that now decides. A station whose phasors all have the code for zero sequence
has left the field unset.

CFG-2 has only names, and no single name proves anything. A name counts where others differ from it in the component
alone, so `I2` is a negative sequence beside `I0` and `I1`, and a line beside `I1` only. Three circuits named A, B and C
still pass for phases under CFG-2. A negative sequence taken for a line costs little, as it carries almost no power.

Choosing by the values was not tried. A layout must follow from the configuration alone, or `audit` and a restarted area
could read other phasors than the area did. The one exception is a dead voltage, where each frame decides alone
([CL54](bugs/cl54-open-line-hides-its-station.md)).

## Asking for CFG-3

An area used to ask for CFG-3 only when CFG-2 did not come, so live streams never had components. It now asks wherever a
station has several voltages or currents. That costs a device without CFG-3 one second, once.

pypmu hangs up at the request, and also drops any two commands that it reads together, which is why it never sent 0.3.0 a
sample. A fixed pause between commands is not safe, as its handler is a process that starts after the connection is made.
So the area has one request open at a time, sends no stop on a new TCP connection, and does not ask again a device that gave
no CFG-3.

pypmu and pyc37 refuse a FREQ outside ±32.767, NaN included. The integer mark for a missing value, -32768, is outside it too.
That left the nominal frequency, as an integer 0, or 0 Hz. A steady 60.000 Hz looks like a measurement, so our output sends 0 Hz.

Over 55 s at 30 frames a second, as `status` showed it:

| Sender | Stamps | Result |
|---|---|---|
| pypmu | Its own, at the time of sending | They drift through the sample grid: a clock fault |
| pypmu | On the grid | Every frame is good, and the latency had grown to 0.4 s |
| pyc37 | Its own | A quarter of the frames come, with a clock fault |
| pyc37 | On the grid | Every frame is good, and it had fallen 32 s behind |
