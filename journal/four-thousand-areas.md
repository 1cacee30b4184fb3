# Where one leader stops

*[Later work](two-trips.md) has cut these times.*

4,000 areas do not fit on one machine: they need about 60 cores. So we first timed the leader alone, over real links to areas that answer from memory
(`./run bench rounds --windows 10`, on a busy machine, with no standby to relay). Milliseconds of its CPU:

| Areas | 400 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|
| Reports, until the first round opens | 20 | 36 | 67 | 193 |
| Three rounds and the verdict | 65 | 132 | 260 | 647 |

That is about 45 µs for each area and round, in proportion. The flat design reaches the 2 s between windows near 10,000 areas, and misses
a p99 of 0.6 s from about 3,000.

On 84 machines 4,000 areas ran unchanged, but for the simulator's limit. In the one answered window whose
timeline we kept, nine tenths of the reports were in after 0.07 s, and the solve took 0.43 s more. A window with no rounds reached the client in 0.11 to 0.2 s.

The next tier was not built. The deadline of 4 s is far off, and relays that gather replies would be more nodes to trust and to fail over.
To reach 0.6 s, they or fewer rounds are needed.

## The run on 84 machines, with a build before 0.3.0

120,000 sensors under `hostile`, on 84 virtual machines in one site: 80 areas on each of 50 with 8 cores, 12 stores, three
coordinators, and one client of both gateways. Processors varied, and traffic went through tunnels that used their cores.
The areas fitted early, so expect about 0.05 s more (an estimate).

| While | Answered windows | p50 | p90 | p99 | Worst | Goal | Answerable modes right |
|---|---|---|---|---|---|---|---|
| nothing failed | 72 | 0.52 s | 0.65 s | 1.04 s | 1.07 s | p99 0.6 s | 104 of 104 |
| six machines lost power in turn | 61 | 0.61 s | 0.78 s | 0.91 s | 1.02 s | 1.5 s | 86 of 86 |

The cuts were not aimed at a solve, so that 1.5 s is not shown for a leader that fails within one. An area took 23 MiB, and a
record up to 69 kB. The leader's rounds were most of the delay.
