# Samples expire by the samples that follow them

## The problem

The stores rebuilt the calendar to decide what was 24 h old. A stop of all the stores looks like a clock that is ahead, so they kept markers of stops, shared them, and refuted them. Ten bugs came from that.
They also kept every sample for the retention time plus the longest backlog. Once an area could bring a day's backlog, that doubled every disk.

## The rule

A batch expires once more than f areas each have a retention time of acknowledged samples that were taken after its acknowledgement. `archive/store/expiry.py` works that out from the acknowledged ranges, which every store and backup has already.
So a restart, a new disk and a restore all reach the same answer, and a stop needs no marker: it has no samples.

Samples that a full store turns away count too, since [LS1](bugs/ls1-full-stores-never-empty.md).

- **A timely batch** is acknowledged within an hour of its own time, so its slot stands for that moment.
- **A backlog** gets a note, which says that this area's samples from that slot on expire only with the present slot. The note is on the disk before the answer, and the stores share their notes.
  It counts towards that area's own share, so a liar who writes to every old slot keeps only its own samples.

A clock still has two uses, and a wrong one can only keep samples longer. Samples count only up to the stores' median clock, and the present that a note names is the later of that clock and the newest samples.

## Options

| Option | Why not |
|---|---|
| Keep everything for the retention plus the backlog | 48 h of disk in place of 25.5. |
| Keep a whole slot until its last batch is old enough | One liar doubles every area's use. |
| Let each store count its own running time | A new disk starts at zero, and keeps two days. The stores disagree, and a reader goes by the first to expire. |
| Let each batch say whether it is backlog | It changes the stored format, and is the area's word. A store can see it. |
| Count all acknowledged samples, with no clock at all | After the clocks and sensors had been ahead together for a day, those samples would expire every later one at once. |
| Tell a backlog by the other areas' newest samples alone | After a cut of all areas, the first to return looks timely, and the others' backlogs then age it by up to a day. |

`tests/archive/store/test_expiry.py` has a case for each of these, and for stops, liars, restores and clocks that are a year ahead.

## Cost and open ends

- Each store reads all ranges once in ten minutes. A liar with the most ranges that it may have adds about a tenth of a second to that, by our estimate.
- With f or fewer areas sending, nothing expires. Those areas can then fill their own shares.
- One store that starts with its clock ahead notes every batch as backlog until it hears the others. They drop those notes if the samples are timely ([ST61](bugs/st61-clock-ahead-keeps-samples.md)), and otherwise bring them back to the present.
- Time in which at most f areas have samples does not count, so after an outage old samples stay for that much longer.
- If most stores start with a clock that is over an hour ahead, every batch counts as backlog, and nothing expires until the clock is right.
- An area repeats its last acknowledgement on each new link. If its sensors have long been dead, that keeps its last samples for another day.
- Areas that are cut off while the stores' clocks are a day behind, and that have no new samples, could have their backlog aged by one another's.
- Markers named `stopped.*` of 0.6.0 are left in place, and ignored.
