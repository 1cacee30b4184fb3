# A standby for each area

Ends AD59 for areas that have a standby. It opens SB1.

## The problem

PMUs do not resend. With 0.6.0, an areas' machine that was away for 60 s cost 73 s of samples, and a rolling restart cost every area 11 to 20 s.
A second reader is the only cure. It must not be a second vote, it must not double the disks or the cores, and it may lie.

## Who reports

| Option | Outcome |
|---|---|
| The halves elect one of them, or watch each other's heartbeats. | Not built. Two cannot hold an election, a half that reaches its twin may not reach the leader, and a liar wins every time. |
| Both always report, and the first report stands. | This is what a standby does until it is told to rest, so it is the fallback. It costs a whole area. |
| The first half sends a heartbeat before each window. | Not built. It costs every area three more messages a window, and misses a failure between the heartbeat and the report. |
| Each coordinator calls the standbys of the areas that it is about to give up on. | Chosen. It needs no new signal, and while all is well it calls at most f standbys a window. |

A standby rests only while every linked coordinator lets it, and at least one does. The word holds until it is changed. A lease was my first plan, but with one a standby would stop watching when its area was dead and the coordinators hung.

"The first report stands" is not enough. A half that has just restarted has a hole in its window, and would beat the whole one. So each coordinator ranks the halves by how long they have had samples, up to one window and its lead.
The same rule covers flapping and empty disks, and gives `status --wait` its test.

A standby is a role of its own, with its area's number, so all code that lists areas sees each pair once without being changed. The coordinator keeps a presence for each process, and counts only the speaker's.

My first rule waited for a standby only if it was not the speaker yet. After a broken link it is the speaker at once, and was then treated as any slow area.
`drill pairs` found 6 windows of about 190 with a silent pair. Now the solve waits up to 0.1 s for any pair with a sound half, and the same seed has none.

## What a resting standby does

It wakes once a window, a second after the close, and looks at every fifth window. That keeps the slow history whole, since a window is 20 s long, and those are the windows that teach the floor.
It follows a warning through every window, since a warning's kind and the tones before a disturbance depend on the last one. It makes the ambient trace, and no ambient fit.

`bench takeover` calls a resting standby in each window in turn, and compares its report with its area's. These are 3,096 windows of six scenarios, on six seeds that were not used before. The votes were the same, byte for byte, in all of them.

| It looks at every window | Warnings missed, of 687 | Warnings added | Windows that lack some swing of 5 mHz | Its cost on a grid that always rings, against its area's |
|---|---|---|---|---|
| during a warning (chosen) | 22 | 15 | 57 | 44% |
| during any swing or stir | 0 | 0 | 0 | 83% |

The differences are in the first window after a call. No warning was added on a healthy grid, so they cost time and not a right answer. The second rule is a one-line change in `AreaSamples.rest`, and the better one where cores are plenty.

The largest area is always the last to report, so its standby was called in every window, and was no faster. An area that was too slow for the last solve now gets half as long again before its standby is called.

## Storing frames once

| Option | Outcome |
|---|---|
| Both store everything, and a replay drops copies. | It doubles the disk. |
| Both cut the same batches, which the stores then know by their digest. | Not built. Batches hold arrival times and marks, and one late frame makes them differ. |
| The standby drops what the first half has acknowledged. | A liar then displaces everything. |
| The standby reads the first half's batches, and drops the frames that it finds there. | The first half can later add false frames for those times, and nothing shows which the standby had. An audit lacks the standby's arrival times. |
| It stores its own batches, with *echoes* in place of the frames that it found. | Chosen. Each half has a whole log, and stores, repair and backups need not know. |

An echo names a batch by its digest, so its frames cannot change. Only frames that no ruling can touch are echoed, and only from batches that two independent stores list.
A batch's claims count only where its echoes can be read, or an echo would hide the loss of its source. The first half compares only its backlog, so its acknowledgements are as fast as before.

Stores notice differing frames, since the honest half may be the first, which never reads the other's. They unpack a pair's batches only where the standby has stored frames of its own, and within a budget of time.

| Area | Echoes, as a share of its disk |
|---|---|
| Simulated, 30 sensors, over 10 minutes | 1.0% |
| 20 PMUs of 12 phasors at 60 frames a second | 0.1% |

## Measured

All on two cores of a busy 32-core machine, and each once unless stated.

| Case, 10 areas of 4 PMUs | Runs | Windows | Missed | With a silent area | Samples lost |
|---|---|---|---|---|---|
| The machine of half the areas crashes | 2 | 34 | 0 | 0 | none |
| All six machines restart in turn | 4 | 327 | 0 | 1, in a run that shared its cores with another cluster. Its cause was not caught | none |
| The same with no standbys | 1 | 40 | 0 | 7 | up to 3.4 s an area |
| One of two centres is lost | 1 | 17 | 0 | 0 | none |

| Processor time | Area | Resting standby |
|---|---|---|
| A window of `default`, 20 areas; 10 areas | 34; 30 ms | 11; 13 ms |
| A window of `quiet`, with ambient fits | 16 ms | 6.4 ms |
| 150 PMUs of 12 phasors at 60 frames a second | 0.106 cores | 0.039 |
| 20 such PMUs through a splitter, which costs as much on both machines | 0.034 cores | 0.016 |

- A standby takes as much memory as its area. With 10 areas, standbys took a coordinator from 37 to 41 ms a window, and a store from 27 to 35.
- A machine with all five first halves was frozen. The next record came after 0.85 s with no silent area, and the later ones after 0.3 s as before.
- With five of ten first halves frozen, the ambient record of the next second had all ten witnesses, and `audit` agreed with those that followed.
- `drill pairs` with 20 areas passed on seeds 3 and 21. With standbys, two more drills of 9 and 4 faults of the services kept P1 to P7.
- Two of their first failures were the checker's. It blamed a pair for an area of 169 sensors that is sometimes too slow with both halves well (SC3). After a blackout, it gave P4's reference 0.2 s of samples that some halves did not have.

## Measured again for the release

The areas, relays and stores had since been rewritten for speed. These ran once each on three busy cores, with 10 areas of 4 PMUs at 60 frames a second, on commit 1916dc25 unless another is named.
The first three rows go by the acknowledged ranges. The others also count every frame in each area's replay.

| Case | Windows | Missed | With a silent area | Samples lost |
|---|---|---|---|---|
| The machine of half the areas crashes | 17 | 0 | 0 | none |
| One of two centres is lost | 17 | 0 | 0 | none |
| All six machines restart in turn | 72 | 0 | 0 | none |
| They are upgraded in turn to 328e76df, in which 30 source files differ | 59 | 0 | 0 | none of 70,800 frames |
| Standbys are added to a running cluster of 328e76df | 53 | 0 | 0 | none |
| An upgrade from 0.6.0, which has no standbys | 18 | 0 | 5 | 3.6 to 4.1 s an area |
| Then its first `init`, which also adds standbys | 53 | 0 | 1 | 0.9 to 1.1 s in half the areas |
| Then each areas' machine crashes in turn | 54 | 0 | 0 | none |

I had expected that first `init` to lose nothing. It raises the limits under `[archive]`, which restarts the areas, and those of the first machine have no standby running yet.
No lost frame was acknowledged. A new PMU, a new map and new alarm limits with no standby still lose nothing (`tests/cluster/test_live_changes.py`).

`bench standby --areas 20`, on seeds 9161 and 9162, gave 18.2 and 17.2 ms a window for an area, and 6.8 and 6.7 ms for its standby. Each takes 21 MiB. In these short runs, the standbys added 4.7 and 5.4% to the stores' disks.

In `bench takeover --seconds 200`, a standby that had just been called missed 28 of 1,145 warnings, and added 22, none of them on a healthy grid.
Its vote differed in 2 of 5,160 windows. Both were on a quiet grid, where the area had fitted noise and the standby gave no mode.

## Open ends

- This added about 1,150 lines, and replaced no mechanism. Areas with no standby still need the `unshipped` file, the reload and the rule for a restart.
- A liar with a standby can make each solve wait 0.1 s longer. `bench delay` was not run with standbys, nor was anything over 40 areas.
- A first half that is back takes over after 28 s, with the outage as a hole in its ambient trace. A reader also stays with a partner that hangs. In the trial above, witnesses fell from 10 to 6 for a few records. The halves could fill each other's traces.
- A replay of a pair reads both logs and compares them frame by frame, which takes four times the processor time: 0.19 s against 0.045 s for 10 minutes. `--half first` is as fast as before.
- Frames are stored twice if their layout was in doubt, in the last seconds before a standby stops, and wherever two concentrators give the same PMUs other bytes under one stream's name. The last also raises `halves_differ` for good.
- A lying half can add frames under a new stream's or station's name, or a false signal map, and nothing tells that from what the other half merely lacks. It can also use up the stores' time for comparing. `--half` is right in each case.
- No earlier release has standbys, so an upgrade with them was tried only between two builds of this one.
