# AD5: a starved gateway says `overdue` after more than 4 s

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** On a starved machine, both gateways said `overdue` only after 4.39 s. A gateway that shares a core with eight busy processes of higher priority said it up to 13 s after the window's end.

**Cause.** The gateway needs the processor to speak, and has half a second to spare.

**Measured.** With no coordinator running, a gateway of four areas uses 25 ms of processor time a window. In the test, eight busy processes of a far higher priority leave it 3.6 ms. The kernel decides when it gets those, so no
order of its own work can keep a deadline. `watch`, on another core, said `overdue` after 3.50 to 3.51 s for all 13 windows of the same run, because clients keep the deadlines themselves.

**Open.** No fix is possible inside the gateway. A process cannot raise its own priority without privilege, and the test lowers it from outside. The product's own areas already run below it.
Starved far enough, it is the same as a paused gateway, for which P3 rests on the client's own deadline and on the other gateway.

**Tried: a fair share.** With the same eight busy processes on its core, but its priority left alone, the gateway said `overdue` after 3.50 to 3.60 s in five windows of five. So the bug needs rivals that were given a far higher priority.

**Tried: a control group's weight.** The gateway was starved as in the test, with the lowest priority, but put in a control group of its own. The weights were set by hand, as `cpu.shares` of cgroup v1, since there was no systemd. Each row is one run of eight windows, and 1 is the default weight.

| The eight busy processes are in | The gateway's weight | `overdue` came after |
|---|---|---|
| The gateway's group | 1 | 4.05 to 10.98 s |
| The gateway's group | 100 | 4.44 to 9.20 s |
| Another group, of weight 1 | 1 | 3.50 s |
| Another group, of weight 1 | 10 | 3.50 to 3.60 s |
| Another group, of weight 100 | 1 | 3.53 to 4.83 s, and over 4 s in five |
| Another group, of weight 100 | 10 | 3.50 to 3.58 s |
| Another group, of weight 100 | 100 | 3.50 to 3.57 s |

So a group of its own protects the gateway from other programs, whatever their priority, and a higher weight helps against a group that was given a far higher one. No weight helps against rivals in its own group, which is the test's case.
The service files now have `CPUWeight=1000`, which is 10 in this table. They were not run under systemd (AD60). On a full machine, another service then gets a tenth as much of the processor as swingwatch.

**Three stalls at high load (AD7).** All that is left of them is one sentence, which names no node, length or log, so their cause cannot be established.
They were noted before [PC30](pc30-hung-disk-stops-at-a-log-line.md) was fixed, when every node still wrote its log on its event loop. A busy disk would explain them, but that is a guess.

We then tried to stall today's gateway. It had 900 stream clients and no running coordinator, while eight more clients asked for one path as fast as they could, for 4 s on each of 19 paths.
The cluster had six areas and two minutes of history, and shared three cores with another. So this says nothing of a large grid, or of a month's history.

| Suspect | Found |
|---|---|
| Work on the loop, or a thread that holds the interpreter's lock | The loop was at most 0.10 s late, during replays. `overdue` came after at most 3.64 s. |
| Garbage collection | The longest pass took 0.09 s. |
| Files used on the loop, by strace and by reading | It imports modules, starts a process for a report, reads `/proc`, and looks at the tokens' file. Those wait only for a disk that cannot be read, and were left. It also closed the downloads' temporary files. |

**Fixed: a download could stop the gateway while the temporary folder's disk hung.** Its write waits in a thread, and holds the file's lock. If the client then left, the loop closed the file, and waited for that lock.
On a frozen file system, leaving such a file took the 3.5 s until the thaw, and now takes 1 ms, since a thread closes it.
My first guess was that deleting the file would wait too. It did not, in any download that ended during a freeze, and deleting 1 GiB took 0.07 s. `test_ad5_*` in `tests/gateway/test_hanging_disk.py` holds the fix.

**Test.** `test_ad5_*` in `tests/known/test_admitted_up.py`, which is expected to fail.

**Checked** by a model that did not write this. The argument holds inside the gateway. The trial of weights came from that check.
