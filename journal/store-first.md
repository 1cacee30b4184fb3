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

With those mended, 1,000 new seeds passed. Its devices that do not count their changes never reorder stations, since nothing could show that.

## Measured

- On a live cluster, a station's scale changed twice under its raised bit. None of 1,830 replayed voltages was wrong. The 2 s around the second change had that station's values left out, and the other station's given. The acknowledged range had no gap.
- The promise rig ran `chores`, `long` and `full` once each, with 20 areas on two or three cores. None of 2,476 replays failed, none differed from what was sent, and no range shrank. `long` and `full` found samples that had not expired when the rig expected it.
- `drill upgrade` from 0.6.0 with 12 areas kept P5 in 685 replays. A spool that 0.6.0 wrote is in the tests.
- Reading and packing a window of 30 sensors took about 290 µs, against 245 in 0.6.0 at best.
- `archive` and `phasor` lost 234 lines by this change, where I aimed at 500. The decoder still needs its rules for CFG-2 and CFG-3, for stale answers and for stray stamps, and labels in files are new.
- At release 0.7.0 a search for more to delete found no name in the two packages that nothing uses, and no logic that stands twice in them. What mentions releases before 0.6.0 reads their backups, or keeps a field's place in a message, and must stay.
  With standbys, signal maps and packing, they have about 2,350 lines more than in 0.6.0.

## For standbys

[A standby](standby.md) writes a log of its own for the same area. The rule of `restart.py` is now a method of the packer, and stays for areas that have none. The one shorter rule that is as safe bars the first 5 s after every start, which would widen their gap.

## Open ends

- [CL6](bugs/cl6-second-change-is-missed.md) remains for the windows of a device that is slow to answer, or cannot be asked.
- A new process of an area or a splitter starts with no configuration. Frames that were unconfirmed then stay so, and stay in the windows, although the next configuration could often settle them.
- A device that does not count its changes can hide a configuration between two that the area sees.
- A `udp-listen` stream still leaves the windows from each break until its next configuration, although only one station may be in doubt.
- A splitter cannot store first: frames that it never learns to divide are only in its own file. Its areas report them as dropped.
