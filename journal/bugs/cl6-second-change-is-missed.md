# CL6: while one station's change bit was up, another's change was missed

**It stays open, as a window cannot wait.** Such a station now counts as unwatched in the records of those windows. The rest of this page is its history.

**In 0.7.0 it is fixed for stored frames, and for the windows of every device that answers within `sample_wait_s`. For other devices no fix is possible.**

- Stored frames: [storing first and ruling later](../store-first.md), tested in `tests/archive/test_doubts.py`.
- Windows: while a bit is up, the link asks for the configuration as soon as the stream's stamps pass a window's end, and the area waits for the answer within its usual wait for samples. The device is asked no more often than before.
  The wait is one frame and one round trip, and a device that missed the last window is not waited for. `tests/nodes/test_confirmed_windows.py` tests it, directly and through a splitter.
  In one run of six areas, the median window was decided 0.12 s after its end while the bits were up, against 0.08 s otherwise.
- What is left is a `udp-listen` device, or one that takes over 0.5 s to answer. A doubled scale and a true halving of the voltage are the same bytes, which `tests/known/test_streams.py` shows. The window is due before
  anything else tells them apart, so a rule must treat both alike. If it withholds both, a swing during any change's minute is missed, and a device with a stuck bit is never watched. So both are read.

What follows describes 0.6.0.

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A true 200 kV was stored as 100 kV for a minute, or for good if the first station's bit was stuck.

**Cause.** The decoder joined all stations' bits into one, so only the first rise and the last fall were edges.

**Fix.** Each station's bit is followed by itself, and an absent station keeps its last bit. While any bit is up, the area also asks for the configuration every 2 s.

A station that changes while its own bit is already up gives no sign at all. Its stream's frames therefore take two ways (`phasor/unconfirmed.py`). They enter the windows at once, so no swing waits.
They go to the stores only when a configuration frame has confirmed them: an answer confirms the frames from before its request, and an unasked one all before it. If it shows that a station whose bit was up has changed, the unconfirmed frames
are stored as quarantined. The changed stations' values also leave the area's buffer, and a new scale costs only the power. A change at an edge of the bit, a change of the frames' size, and a rise of the count by one cost nothing ([CL37](cl37-change-that-is-undone.md) is about two).
Frames that the decoder holds are treated alike if a station's bit was up throughout, or if a `udp-listen` station's count rose by two.

In a live trial, a station changed its scale twice with its bit up. Before, 77 of 1,080 stored rows had a wrong voltage, and 61 behind a splitter. Now none has, about 120 are quarantined in each case, and no window was silent.

An area's own stop or start is treated alike. Frames that still wait are stored as quarantined, by an orderly stop and from the `unshipped` file. A stream's first run in a process holds the frames from before its first
configuration, so it is quarantined if a bit is up in it, and those stations' power leaves the windows. So is the first run after a second change of a device that is asked, since on a new connection it can hold frames from before the answer.
The ranges go on waiting for a late stream whose first run is quarantined. Every device now gets 130 s to confirm its frames. One that answers only while it is stopped is asked when its bit falls, and the earlier 30 s had stored its frames before that.

In live trials with `udp-listen` devices, a scale was doubled under a raised bit, and the area was stopped, killed or started meanwhile. Before, 14.7, 14.5 and 17.9 s were stored with the wrong scale. Now no frame is.
Keeping the last configuration on the area's disk was not needed for this. It would spare some quarantined frames, but a first start or a lost disk would still need the rule above.

**Still open, and no fix is possible.** A window that closes between such a change and the next configuration frame has read the old layout. That is one or two windows for a device that answers at once.
Take two `udp-listen` devices whose bit is up. At one, a station's scale is halved. At the other, its voltage and current truly double. They send the same bytes until their next configuration frames, up to a minute later.
A window must close within 4 s, so the area either reads both or withholds both. The second must be read, since it may be a swing. The same holds for a device that takes seconds to answer.
For one that answers at once, each window could ask and wait for the answer. That was not built: it would put a device's round trip into every window of a change's minute, which is how the fix below stalled streams.

Frames that get no configuration in 130 s or 16 MiB are stored with the last one. Take two devices whose bits are stuck, and that give no configuration while they send data. One is rescaled, and at the other the values truly change.
They send the same bytes for ever, so the area either stores both or never stores a sample of either. Stopping such a device to ask it would lose frames and stall its windows at every request.

**Tried and undone.** A jump of 1% in such a station's phasors was taken for a change, and held the stream until an answer came. No sample was then wrong in the tester's case. But a fault on the grid is the same bytes,
so a swing or mere noise during any change's minute silenced areas and lost frames ([CL31](cl31-fault-stalls-a-stream.md), CL32, CL34). That was worse than the bug.

**Test.** `tests/archive/test_second_changes.py` and `tests/phasor/test_layout_changes.py`. `tests/known/test_streams.py` shows what is left.

**Cost.** A device is asked for its configuration up to 30 more times for each change. A `udp-listen` stream waits at each station's edge. While a bit is up, samples were acknowledged after up to 3.7 s, or 5.5 s behind a splitter,
against 2.2 s before. A device that takes 6 s to answer waits for up to two answers. For `udp-listen`, they wait for the next configuration frame. They wait in memory and in the area's `unshipped` file, so the loss of its machine loses them. The splitter's message has one more field.
A restart under a raised bit quarantines sound frames too: 1.8 s of a TCP device in the live trial, and up to a minute before and after it for `udp-listen`. The new process cannot reload the earlier ones for its window.
A device that answers only while it is stopped has its frames acknowledged only when its bit falls, and has that minute quarantined if the change comes with the fall.
This wait caused [ST46](st46-large-release-is-dropped.md), [ST47](st47-acknowledged-frames-in-memory.md) and [ST60](st60-spool-acknowledged-over-held-frames.md), which are fixed.

**The original case** gives no verdict, as its mock stations now count as frozen. A copy that waits for acknowledged samples passed in the [final check](../final-check.md).
