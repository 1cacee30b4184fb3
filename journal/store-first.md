# Store first, and rule on the layout later

Ends CL41, CL42 and the stored half of CL6. It replaces the fixes of about 40 earlier bugs, from CL18 to ST60.

## The problem

A data frame means nothing without its configuration, and a device may change that at any time. Release 0.6.0 decided what a frame meant before it stored it.
So frames waited in four places: the decoder's held frames, the unread frames, the unconfirmed ones and the packer. Each had its own bounds, its own way to the disk at a stop, and its own
hold on the acknowledged ranges. Each wait had to end in a guess, or in quarantine of the whole frame. CL41 was such a guess, and CL42 such a quarantine.

## The design

- The decoder holds nothing. It gives out each frame at once, with the last configuration and a level of doubt for each station. Frames that are not sure carry the number of their *stretch*.
- When the next configuration comes, one pure function, `stretches.judge`, compares the two. Its *rulings* go into the log, filed under the times of the frames that they concern.
- Windows, replays, audits and captures all read through `raw.ruled`. An audit takes only the rulings that the area had at the time.
- A frame with no ruling keeps its doubts, so a crash or a lost batch can never make one look surer.
- A span is claimed by the batch that completes it, and not by the first that touches it. A spool thus says by itself what may be acknowledged, and the guesses at what a dead process had in memory are gone.

## Options

| Option | Outcome |
|---|---|
| Store configurations and requests as they come, and judge at each read. | Not built. A read of one minute would need the configuration before it, which may be months old and expired, and the one after it, at any distance. A splitter must also know the layout before it can divide a frame. With rulings, a read needs only its own span. The cost is that a better rule cannot be applied to old rulings, although their frames are all there. |
| Acknowledge spans of arrival time. | No. Users ask by the samples' time. |
| Delete the streams' lanes. | No. They are how a replay notices that one of two batches of a span is lost. A manifest of digests would miss frames that come after their span was claimed. |
| Delete `stamps.py`, and call every jump of 5 s a gap. | No. One stray stamp would keep a `udp-listen` stream out of the windows for up to a minute. |
| Date every change to an edge of its bit, as 0.6.0 did. | That is CL41. It now takes a count that rose by one. A device that does not count pays with a round trip of doubt at each change, or up to a minute for `udp-listen`. |

## What the property test found

`tests/phasor/test_log.py` sends up to seven changes of five kinds, with lost configurations, slow answers, outages, late and repeated frames and restarts. My first rule passed its first 170 seeds, and was wrong in five ways in the next 1,800:

1. A configuration that is sent just before its bit rises already holds that change. I dated the next change to the same rise.
2. A station can move past a new one, which the order of the old stations does not show.
3. A raised bit can move *other* stations' blocks. One bit now makes the whole frame unconfirmed.
4. A bit that warns a minute ahead stays up if another change is announced. A rise now dates a change for 55 s only.
5. A repeated frame that came once before its configuration was replayed twice.
