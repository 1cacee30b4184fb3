# AD59: frames that come while an area restarts are never stored

**Fixed for TCP streams when only the area's process ends, and open for the rest.** That covers a kill ([NJ7](nj7-frames-just-read.md)), and a restart for new settings, which now leaves its connections in the locker as a kill does. Recovered frames [are acknowledged](../stream-ranges.md), and the new process reads the old connection for a second beside its own (`phasor/left.py`). If the new dial fails, the old connection is closed at once, since a device may serve only one. A splitter closes it before it dials.

No fix is possible while the machine is down. Nothing there listens meanwhile, and C37.118 cannot ask for past frames. Only a standby covers that, and `init` and `status` name the areas that have none. No such frame was ever acknowledged. The tests are in `tests/system/test_locker.py` and `tests/nodes/test_wakes.py`, and the one in `tests/known/test_admitted_up.py` shows what is open.

**A restart of the whole service can be covered, and is not yet.** In a trial, a process outside the service held each locker's three descriptors, and gave them to each new supervisor, as systemd's store of descriptors would. Three areas of 5, 30 and 200 PMUs went through four restarts of `node`.

| | Frames lost in each area | Time unacknowledged |
|---|---|---|
| As it is | 13.0 to 13.5 s | The same |
| With the lockers held outside | None | None |

It is not in the product, because it was not run under systemd itself, and a mistake there costs more than it saves. systemd keeps a descriptor until the service is stopped. If a new process does not take it up, as after a step back to an older release, a device that serves one connection stays blocked. The work that remains is `FDSTORE=1` for each locker, `FileDescriptorStoreMax` and `NotifyAccess=all` in the units, passing the descriptors to fork servers, and removing those of areas that have left.

The rest of this file is as of release 0.8.0.

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it. The model that tested the second set of fixes to the samples showed that part of the gap could be saved.

**How it shows.** An area that is killed leaves a gap of about 3.5 s in its samples. Up to 2.8 s of it had already been read.

**Cause.** PMUs do not send a frame again, and nothing else receives the area's streams. What an area had read stayed in its memory until the window's rounds were over. If one of two streams was late, the other's frames stayed there for 2 s more.

**Fix.** An area with a [standby](../standby.md) loses nothing. The rest of this file is about areas with none.

**Fix, in part.** Frames are no longer held back for a stream that is over 0.8 s behind. Those that are not shipped within 50 ms are written to the area's `unshipped` file, from a thread and without a sync (`nodes/area_unshipped.py`). The next process stores them. It does not acknowledge their time, as more may have been read. [ST37](st37-unshipped-file-lacks-frames.md) added the frames that wait for a slower stream or for a link.

**Open, and no whole fix is possible.** These are still lost, and their time is not acknowledged ([ST40](st40-late-stream-acknowledges-lost-frames.md)):

- What is sent while nothing listens. C37.118 has no command that asks for past frames. A process that listened on the area's behalf would cover a restart of the area, but not its own or the machine's. That is a choice: it would add a process and a hop to every stream. Only a second receiver on another machine would cover all of them, and the PMU would have to be set up to send to it. In six kills of a live area, this part was 2.2 to 2.5 s.
- What waits in the sockets. An area reads them every 0.4 s, to look at the stamps, and now writes those frames to `unshipped` too. In 12 kills each, that cut this part from a median of 1.1 s, and 1.8 s at most, to 0.26 s and 0.46 s. It takes a quiet area from 15.2 to 17.9 ms of CPU time a window, so areas with a standby leave it out. Reading every 0.1 s had cut it to 0.2 s, at 47 ms, and was not kept. An orderly stop loses none of this part.
- What was read in the last 50 ms, or was handed to a link that never delivered it.

**Tried, and not kept: sockets that outlast the area.** The supervisor held a pair of Unix sockets for each area. The area left a copy of each TCP connection's descriptor in it, and the next process took those up in place of dialling. Each version had 12 kills, at seeded times, in a cluster of four areas with one stream each.

| Version | Frames lost in a kill | Gap in the acknowledged ranges |
|---|---|---|
| Without the change | 2.4 to 4.2 s, median 3.2 s | 2.5 to 4.4 s |
| The sockets stay open | 0.1 to 1.6 s, median 0.4 s | 0.1 to 1.8 s |
| The look at the stamps also takes the frames in, so that they reach `unshipped` | None in ten kills, and 0.4 s in two | 0.6 to 2.3 s |

No lost frame's time was acknowledged in any of them. So most frames can be saved, but every kill still left a gap in the ranges, since the new process cannot know what the old one had read last.
It was not kept, because it could not be shown to be safe for acknowledged samples. The rules for an area with several streams (ST40) were made for a new process that gets only new frames, and this gives it old ones, cut off at another point in each stream.
That was not tested, nor was a request for a configuration that the old process had sent and whose answer the new one reads. The trial also left out UDP and streams that come through a splitter. A whole version would change how every stream is opened, to save frames that were never promised.

**Test.** `tests/archive/test_unshipped.py`, and the last in `tests/archive/test_late_streams.py`. `test_ad59_*` in `tests/known/test_admitted_up.py` shows what is open, and the one in `tests/cluster/test_standbys.py` what is fixed.

**Cost.** A write of 40 kB took 0.26 ms of CPU time. An area makes one in each window that has rounds. That was not measured on a large cluster. One file, which release 0.5.0 ignores. After a start, up to 2 s of frames may be stored twice, and a replay gives them once.

**Checked** by a model that did not write this. The argument holds for the loss of a machine. The trial of sockets that outlast the area came from that check.

**Since then.** The glances are gone, and [a locker](../wakes.md) keeps the frames that wait in the sockets, and those that come until the restart. Their time is still not acknowledged. In four kills of a live area with one TCP stream, 0.17 to 0.20 s of frames were lost, and 3.8 to 4.7 s were not acknowledged.
