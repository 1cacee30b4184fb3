# Simulating the whole cluster

[The manual](../docs/simulation.md) says how to use it.

## The problem

Testers found bugs as fast as they were fixed, and the whole check of 0.8.0 had only 312 faults. A real cluster takes a fault every 15 s or so on several cores, and a failure cannot be replayed.
`bench failover` is seeded, but runs only two state machines, with no stores, gateways or disks.

## Where the stand-ins go

| Option | For | Against |
|---|---|---|
| One shared loop, with patches in the nodes' modules | A trial of 400 lines ran four areas at 13 times real time. | It replaced the PMUs' reader, the ledger's client, the relay and the survey, and had no HTTP. It changed a private method of asyncio to pause a process. |
| A clock, a network and a disk that are passed to every part | The usual design, as in FoundationDB | Some 200 calls read the clock, and aiohttp would still need its own. It was not tried. |
| **Stand-ins for the operating system, and a loop for each process** | The nodes, asyncio's transports, aiohttp and TLS run unchanged. A pause is a loop that is not run, and each machine has its own clocks. | It is slower, since it pays for TLS and HTTP. The stand-ins must be in place before the imports, so each run needs a new process. |

The third was chosen. It needed two changes in `src`: the side writer hands its work over in one place, and the simulated sensors keep their clients in order.
Tasks get numbers as their hashes, and the garbage collector runs at fixed virtual times. Nothing else was needed for two runs to give their clients the same bytes at the same times.

The checker is the drill's. It gained the alarms' promises (`drill/alarm_checks.py`) and those about whole answers (`drill/answer_checks.py`).
Its check of P6 took the areas' reports and the gateways' rules on trust, so two checks now do without those: a plain swing in stored samples must be reported, and an alarm must not clear while its swing keeps its size.

With four areas and no fault, a simulated second took 0.18 s of one busy 2.8 GHz Xeon core, before the operator was added: 53 ms in the areas, 40 in the gateways, 33 in the stores and 28 in the coordinators. No part stood out, so none was tuned. Denser episodes were the cheaper way to more faults a minute.

## False alarms of the harness

- The drill did not write down a resting standby's late reports, so P7 called their sizes invented. A real drill with standbys had the same gap.
- The security log's real threads called the simulated `sleep`, and so stopped whichever node was running. It looked like a leader that hung for 160 s. The security log is now left out.
- A hung disk held every thread's work, even work that needs no disk, so downloads seemed to wait without end.
- A narrow link's queue drained at its slow rate even after the fault, so a cluster seemed not to recover.
- A short circuit's own spike passed for a swing that nobody had reported. The swing must now fill both halves of the stretch.
- `/metrics` has the real process's CPU time and the certificates' real dates, so two runs' histories differed although their ledgers did not.
- Some PMUs of a fleet send whole numbers, and the check of P4 fits the unrounded samples. With 8 sensors an area, the two differed by up to 2.2 points of damping, in 2 of 2 seeds. Simulated streams now all send floats. `drill --scenario fleet` may have the same gap.

## The ten old bugs

These were chosen before any was tried, from the bugs of rank 1 in 0.7.0. They are those that need only faults, a named scenario and the API.

UW1, UW5, UW6, UW7, PR1, JS39, OT2, OT4, SX1 and RG4.

The others of rank 1 need etcd and its keepers (LF1, LF7, BK6), load (RG2, LY3), days (LS1), a damaged file (LS2), new settings (UW9), special liars (LY1, LY2) or two streams (PR2), or lie in the estimators, the readers and access.

[A patch](simulation-old-bugs.patch) undoes their fixes. Nine were undone at a time, since UW5 hides UW6. **Seeds alone found three of the ten,** which misses the goal of nine. Only 10 blind seeds of 8 episodes were run, with 274 faults. They were not run again with the fixes in place, but no other seed showed these breaches on unchanged code.

| Bug | Result |
|---|---|
| OT2, OT4 | Found, by 3 and by 2 of those seeds |
| SX1 | Found, by 1 |
| UW5 | Not found. A plan made by hand shows it. About 1 seed in 100 draws the fault that it needs. |
| UW1 | Not found, even by a plan made by hand. Its alarm `lapsed` and rose again, and the check looks only at `cleared`. The same plan led to [SI2](bugs/si2-short-circuit-after-a-gap-clears-an-alarm.md). |
| UW6 | Not found, even by hand. With one stream an area, the undone fix cleared nothing, so it needs two concentrators. |
| JS39 | Not found, nor by one seed that was picked for its long pause. About 2 seeds in 100 draw one. |
| UW7, PR1, RG4 | Not found, and not tried by hand |

Faults of over a minute on one area are too rare in the draw. The checks of alarms should go by the simulated grid, and not by the records.

## What new seeds found

On unchanged code of several commits, 27 seeds with 642 faults ran to a verdict, leaving out those that ended in a false alarm of the harness.

- Seeds 113 and 201: a gateway that doubted its time called a prompt estimate `late`, with no `overdue` before it. That is fixed.
- Seed 300: [SI1](bugs/si1-slow-links-set-the-time-back.md).

A core gave 5 to 8 faults a minute, while other work kept the whole machine busy, and fewer when it was starved. At that rate 32 cores would give 160 to 260. That was not run.
