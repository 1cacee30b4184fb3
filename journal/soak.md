# Two hours with rolling restarts

## The question

A cluster must run for months, and every test of it ended within minutes. Do its memory, open files, threads and disks level off?

## The run

`./run bench soak --dir D` ran the source of fbffbc01 on two cores, which it used to about a quarter. The other cores and the disk were busy with other work.

- Ten areas had 1 to 56 PMUs, 120 in all, with real frames at 30 or 60 a second. Each had a standby, and the largest lied. A short circuit came every five minutes, and four clients followed the stream.
- The retention was ten minutes, the room for events 96 MiB, and the ledger's quota 64 MiB. So samples expired, held ones were given up, and records were sealed.
- From minute 10 to minute 90, one machine after another was stopped in order for 10 s, every 131 s. Three of the ten were spared, so a node of each role lived through the whole run.
- From minute 67, tests and benchmarks shared the two cores at the lowest priority.
