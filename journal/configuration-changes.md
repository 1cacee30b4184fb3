# Trusting a stream's configuration and its clock

## A changed layout

A data frame does not say which configuration it follows. A new rate, scale or nominal frequency can
leave its size the same, and it then decodes to plausible, wrong numbers. The only sign is STAT's change
bit, and a receiver cannot tell whether a device raises it for the minute before the change or after.

| Option | Fails when |
|---|---|
| Ask again when the size changes | The size stays |
| Ask when the bit rises, and go on decoding | The change comes as the bit falls; and the frames until the answer are misread |
| Drop data while the bit is up | Never wrong, but loses a minute, or 40 windows |
| **Ask on both edges, and hold frames until the answer** | Never wrong; costs one round trip |

A device that sends unasked cannot be asked, so there the hold lasts until its next configuration frame.
Raw files skip the hold, since each configuration in them comes before its frames.

## A damaged length

Waiting for a declared length is how frames are split, but one flipped bit can promise 65 kB: half a
minute of a small PMU. A frame of an unfamiliar size is therefore given up as soon as two intact frames
lie back to back inside it. One would not do, since a 16-bit checksum passes by chance.

## Whose clock is wrong

Stamps from 1970 are easy. The hard case is a device 18 s ahead, on GPS time, which looks just like an
area whose clock is 18 s behind. Trusting the area's clock silences all areas of a machine with a wrong
clock. Trusting the stamps puts a disturbance in the wrong window. So the area's clock counts only once
some stream has agreed with it.

The first rule stopped there, and was wrong. An area keeps arrival times rising, so after its clock steps
back they stand still. A stream that had agreed a moment before then ran ahead, and good frames were
quarantined until the clock caught up. Now stamps that run on unbroken are kept, unless another stream
sides with the area.

## Layouts and samples in full, at release 0.7.0

### Changes of layout

A station's layout can change while its configuration-change bit is up, or at a **break**: a new size of the frames, a rise or fall of any bit, or a gap of over 5 s.
Every frame is stored at once, but those after a break enter the windows only when a configuration has come.

While a bit is up, the area asks for the configuration at each window's end, and the window waits for it as it would for a frame. A `udp-listen` device cannot be asked, so set it to send its configuration every few seconds.

| Level of doubt | A station's frame has it when | What is read |
|---|---|---|
| 0, sure | The configurations before and after it agree, or neither a break nor a raised bit parts it from one of them. | Everything |
| 1, unconfirmed | A bit is up, and no configuration has come since. | Everything |
| 2, scale in doubt | It may be from either side of a change of scales. | Its frequency |
| 3, unreadable | It may be from either side of any other change, or no configuration fits. | Nothing |

A device that does not count its changes can hide one, as when it changes a scale and changes it back.

### From frames to samples

Streams may run at 10 to 240 frames a second, on 50 or 60 Hz grids, in any of the standard's number formats. Frequency in whole millihertz or coarser is
[taken from the voltage's angle](frequency-from-angle.md), if the two agree. Otherwise two decimals can make a calm grid show a swing of 5 mHz.

Frames are stored as they came. These samples are left out of the estimate, although a map can say that some bits of the status word STAT are good:

- STAT says error, test mode, absent data or sorted by arrival.
- The time error is over 10 ms, or synchronisation is lost with no limit on that error.
- STAT says data modified, unless all the station's samples of the last 28 s do.
- The value is NaN, 0x8000, 0 V, or a frequency over 5 Hz from nominal.
- The angle and an off-nominal frequency stand still for 0.1 s, or for 1 s if that angle often does.
- The timestamp misses the standard's reporting instants by over a quarter of their interval.
- One stream has two different frames for that time.
- A leap second, or half a second of repeated timestamps, follows them in the window.

Each current that is read is a terminal, named `STATION/PHASOR`, or only `PHASOR` if that starts with the station's name.
