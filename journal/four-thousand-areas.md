# Where one leader stops

4,000 areas do not fit on one machine: they need about 60 cores. So we first timed the leader alone, over real links to areas that answer from memory
(`./run bench rounds --windows 10`, on a busy machine, with no standby to relay). Milliseconds of its CPU:

| Areas | 400 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|
| Reports, until the first round opens | 20 | 36 | 67 | 193 |
| Three rounds and the verdict | 65 | 132 | 260 | 647 |

That is about 45 µs for each area and round, in proportion. The flat design reaches the 2 s between windows near 10,000 areas, and misses
a p99 of 0.6 s from about 3,000.

On [84 machines](../docs/performance.md#4000-areas) 4,000 areas ran unchanged, but for the simulator's limit. In the one answered window whose
timeline we kept, nine tenths of the reports were in after 0.07 s, and the solve took 0.43 s more. A window with no rounds reached the client in 0.11 to 0.2 s.

The next tier was not built. The deadline of 4 s is far off, and relays that gather replies would be more nodes to trust and to fail over.
To reach 0.6 s, they or fewer rounds are needed.
