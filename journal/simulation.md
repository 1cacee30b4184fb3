# Simulating the whole cluster

[The manual](../docs/drills.md#run-a-simulation) says how to use it.

The newest figures are under [the release's run](#the-releases-run). The sections before it tell how it came to be.

## The problem

Testers found bugs as fast as they were fixed, and the whole check of 0.8.0 had only 312 faults. A real cluster takes a fault every 15 s or so on several cores, and a failure cannot be replayed.
`bench failover` is seeded, but runs only two state machines, with no stores, gateways or disks.

## Where the stand-ins go

| Option | For | Against |
|---|---|---|
| One shared loop, with patches in the nodes' modules | A trial of 400 lines ran four areas at 13 times real time. | It replaced the PMUs' reader, the ledger's client, the relay and the survey, and had no HTTP. It changed a private method of asyncio to pause a process. |
| A clock, a network and a disk that are passed to every part | The usual design, as in FoundationDB | Some 200 calls read the clock, and aiohttp would still need its own. It was not tried. |
| **Stand-ins for the operating system, and a loop for each process** | The nodes, asyncio's transports, aiohttp and TLS run unchanged. A pause is a loop that is not run, and each machine has its own clocks. | It is slower, since it pays for TLS and HTTP. The stand-ins must be in place before the imports, so each run needs a new process. |

The third was chosen. Tasks get numbers as their hashes, the garbage collector runs at fixed virtual times, and the hash seed is fixed.

At first it also patched the side writer, the security log and the fleet's constants. It now patches nothing of swingwatch: threads come from `side_threads.py`, and the fleet's layout is in the scenario.
The clocks and sockets have no seam of their own in `src`. There are 326 calls of the clocks, and aiohttp and asyncio would need the stand-ins all the same. So a seam would have been a second way to do what the first must do anyway.
The price is that a set of objects can bring chance back unnoticed. One did: an area sent to its partners in the order of a set of links, and two runs parted after 2.5 s. A trace of every callback in both runs showed the place.

The checker is the drill's. It gained the alarms' promises (`drill/alarm_checks.py`), those about whole answers (`drill/answer_checks.py`), and checks against the simulated grid (`drill/truth_checks.py`).

## More faults a minute

The first version gave 11 faults a minute on one busy EPYC core (2 seeds, 88 faults). The guess was that the fits were dear, and could be cached. They took 3% of a profile, and all of an area's look at a window took 7%.
The rest was spread over 1,500 callbacks for each simulated second, most of them the nodes' own timers and messages. So a simulated second costs 0.15 to 0.35 s whether or not anything fails, and the lever is the faults in each.

| Change | Gain by itself |
|---|---|
| Short faults rain throughout an episode, beside the long ones | From 0.06 to about 1.2 faults for each simulated second |
| TLS shakes hands once for each pair of nodes | Handshakes fell from 20% of a storm's profile to under 3% |
| A liar among five areas, with a budget of 1, in place of ten areas | Not measured alone |
| Half of the plans end after 24 s of calm, and not 76 | 7% fewer simulated seconds, by arithmetic |
| Running a loop without `run_forever` | Not tried. It would save 4% at most, and needs asyncio's private methods. |

**Nearly all of the gain is density, and not speed.** A fault of half a second in a storm tells less than one with its own recovery. A long fault costs as much as ever, so a bug that needs one is no cheaper to reach.

## False alarms of the harness

- The drill did not write down a resting standby's late reports, so P7 called their sizes invented. A real drill with standbys had the same gap.
- The security log's real threads called the simulated `sleep`, and so stopped whichever node was running. It looked like a leader that hung for 160 s. A sleep on a thread now holds only that thread.
- A hung disk held every thread's work, even work that needs no disk, so downloads seemed to wait without end.
- A narrow link's queue drained at its slow rate even after the fault, so a cluster seemed not to recover.
- A short circuit's own spike passed for a swing that nobody had reported. The swing must now fill both halves of the stretch.
- P4's reference had all the frames that the stores hold. After a short cut, an area fits without those that are still on their way, and the two differed by over a point. The areas now write down what they had.
- A ringdown's tail that an area had let go passed for a swing that it had skipped.
- The check of dark areas gave `stream_lost` 30 s to change again, and the manual gives it two minutes.
- An alarm that returns from a shelving keeps its old reading, which was older than the check of P7 looked.
- An area that is killed while paused loses its unread frames, since the simulation has no locker.
- `/metrics` has the real process's CPU time and the certificates' real dates, so two runs' histories differed although their ledgers did not.
- Some PMUs of a fleet send whole numbers, and the check of P4 fits the unrounded samples. With 8 sensors an area, the two differed by up to 2.2 points of damping, in 2 of 2 seeds. Simulated streams now all send floats. `drill --scenario fleet` may have the same gap.

## The ten old bugs

These were chosen before any was tried, from the bugs of rank 1 in 0.7.0. They are those that need only faults, a named scenario and the API.

UW1, UW5, UW6, UW7, PR1, JS39, OT2, OT4, SX1 and RG4.

The others of rank 1 need etcd and its keepers (LF1, LF7, BK6), load (RG2, LY3), days (LS1), a damaged file (LS2), new settings (UW9), special liars (LY1, LY2) or two streams (PR2), or lie in the estimators, the readers and access.

[A patch](simulation-old-bugs.patch) undoes their fixes, all at once. It applies to commit e53be53b, and not to later code. Each shows as a breach of its own sort.

**Seeds 5000 to 5043 found six of the ten. Two more lie among the next 77 seeds, and a ninth was found by an earlier draw.** So the present draw has shown eight, which misses the goal of nine. The first draw found three, in 10 seeds.

Those 44 seeds had 19,764 faults, and took 64 minutes of one core. Of seeds 5044 to 5199, only seven were run, which were picked for their long faults.
Each row's first seed was run again with the fixes in place, and then did not show that breach.

| Bug | Found by |
|---|---|
| OT2, OT4 | 5016, and in all by 8 and by 10 of the 44 |
| UW1 | 5017, 5021 and 5043 |
| UW5 | 5020 |
| SX1 | 5019 |
| UW7 | 5038 |
| JS39 | 5073, which was picked |
| UW6 | 5120, which was picked |
| PR1 | One of six blind seeds of the draw before this one, and a plan made by hand. The present draw has not shown it, even in two picked seeds. |
| RG4 | No seed, and none of three plans made by hand |

RG4 needs a client that is slow to catch up. In the field that came from 1,000 clients on one processor, and here work takes no time and the clients' links are spared.
A fault on a client's link was weighed and left out. P3 is judged by when a client receives a word, so such a fault breaks it on right code too, unless it is sized to fit this one bug. The draw has not changed since it was measured.

The draw was changed with these bugs in mind, though no fault is aimed at one. So ten other bugs would fare worse. These changes mattered:

- **A hostile budget of 1.** With four areas the budget is 0, and one dark area then raises `unseen`. So UW5 could not show at all in most plans of the first draw, whatever their faults. The first guess had been that long faults were too rare.
- **A long fault on each target that an episode dwells on.** Five of the bugs need one of 30 to 100 s.
- **The check against the grid.** It sees UW1, which the check against the records had missed.
- **`firewall` and `lose-stream`,** and an operator who shelves an alarm that is up.

Running each seed again with the fixes in place was worth its cost. Three seeds had seemed to find an old bug, and failed on unchanged code too. Two were false alarms of the checker, and one also showed SI3.

## What new seeds found

| Seed | Finding |
|---|---|
| 113 and 201, of the first draw | A gateway that doubted its time called a prompt estimate `late`. That is fixed. |
| 300, of the first draw | [SI1](bugs/si1-slow-links-set-the-time-back.md) |
| 11, of the second | A stream that came back after five seconds of silence was dialled anew, and lost a further 0.3 s of frames. That is fixed. It was first put down to a restart of the area, wrongly. |
| 1007, of the second | The areas' late votes walked a cut-off coordinator's time back by 1 s, so its gateway was late on 9 windows. That is fixed, with SI1. |
| 5018 | [SI3](bugs/si3-shelving-ends-while-blind.md) |
| 6002 | [SI4](bugs/si4-late-after-a-start-in-doubt.md), which is fixed |
| 6008 and 6018 | With no ledger, acknowledgements queued for over 20 s before they were refused. That is fixed. |
| 5043 | P6: an unconfirmed alarm about an emergency's harmonic was an advisory, where the checker's own run of the rules had an alert. It was never traced, and does not show on later code. That run lacked the late reports, as in 919180027 below. |

Two seeds showed a lead that is not a listed bug. A short circuit moved the frequency that a steady swing was read at by 0.03 Hz. Its alarm was `cleared`, and another as urgent rose in the same second, unacknowledged. The check allows that, since an alarm was up throughout.

Seeds 6000 to 6018 ran on commit d51eb664, with 8,817 faults. Seeds 6002, 6008 and 6018 broke a promise.

### Six seeds, traced

On commit 1f646852, 54 new seeds had 18,677 faults, which is 1,935 a minute on eight cores. Six broke a promise. Four of those were the product's fault, and two the checker's.

| Seed | The first breach | Cause | What changed |
|---|---|---|---|
| 919180021 | P3: `overdue` came 0.5 s late. | A coordinator started behind links of 0.5 s. The areas' votes read early by that delay, and they outvoted its own right clock before it had confirmed a time. | The rule that the areas cannot hold the time back now also applies at a start. |
| 919180047 | Promise 58: an acknowledgement was lost. | A shelving had put the alarm away a moment before. The gateway answered 200, and logged nothing. | It is logged. |
| 919180050 | P7: an alarm of low damping rose on a figure that was 202 s old, and did not say so. | Its alarm had cleared on three good readings. A revision then withheld one of them, and the end of a later shelving found the old figure standing. | A figure whose alarm has ended does not return. One that does rise after a shelving gives its age. |
| 919180063 | Promise 60: changes out of order. | An alarm rose, was shelved and rose again within one window, under the same id. A receiver that drops repeats would have missed the second rise. | The book remembers the ids of the alarms that have gone. |
| 919180056 | Promise 50: an alarm ended while a swing went on. | The checker. The alarm was about an earlier fall in damping. The simulator's limit cycle is a tone in a linear grid, which rang down at 7% beside it, and that rightly cleared the alarm. The cycle got its own alarm 8 s later. | The check spares a damping that was read before such a cycle began, if the cycle has its own alarm within 20 s. |
| 919180027 | P6: an emergency was not up. | The checker. Its own run of the rules lacked the late reports, and so kept a figure of 248 s before. The mode had truly recovered, and the gateways had cleared its alarm. | With no liar, the reference is the records themselves. With one, it still lacks late reports. |

**Two of the six did not repeat at first.** Three runs of one seed gave three different logs. A trace of every callback showed them part after 247 s, as a gateway stopped: aiohttp closes a *set* of connections, in the order of their addresses.
Those now have numbers as their hashes, as tasks do. Three runs of 919180027 then gave the same log. The first guesses, the real disk's free space and the length of `/metrics`, were wrong.

**Short gaps are drawn again.** After one seed had failed, the draw kept every gap in an area's frames over 1.2 s, which eased a fault test. Without that, seed 7001 broke P5 79 times: ranges may hide a gap of under a second, and the checker did not know that.
A replay now notes its frames' stamps, and may lack under a second only where a fault kept frames from that area. The first form of that check forgot that a concentrator's frames leave after their stamps, and failed twice more on that seed.
An independent reading then found it too lenient: one long fault excused any number of gaps, even on one half of a pair. A fault now explains one gap at most, which must lie within it and meet the manual's conditions.

### The next seeds

On commit 0c795718, 21 new seeds had 8,087 faults. Three breaches showed, in two seeds.

| Seed | Breach | Cause | What changed |
|---|---|---|---|
| 250884470 | P6: a record lacked an area's swing. | A new leader resumed a solve with one half of a pair's report, and named the other half in the record. | A new leader resumes a solve only if the same halves' reports stand with it. |
| 250884470 | P3: a gateway was late. | The checker. The gateway was paused for 1.6 s, which its client did not notice. | A gateway owes no word on a window whose 4 s overlap its own pause. |
| 250884472 | P4: 10.1% against 8.8%. | The checker gave each sensor another's gaps, since an area keeps its sensors in the order in which their streams came. With the right ones, its fit gave the area's votes to the last digit shown. | Sensors are matched by their samples. |

Among seeds 8801 to 8824, on the code of a little later, 8810 found [SI5](bugs/si5-young-report-dies-with-its-area.md), which is fixed. In 8820 the checker asked a range to end at 214 s, where it ends a millisecond before the next frame's stamp.

Seed 250884472 shows how fragile a weak mode's vote is. With a gap of 6 s, moving its edges by 0.2 s moved one area's vote between 3 and 10%.

**The same set held a second source of chance.** One seed still gave two histories, in 2 runs of 12. While a connection is being dialled, aiohttp keeps a placeholder in that set, whose address can displace the others. With a fixed hash for it, 14 runs of 14 were the same.

### Three seeds that were left open

They had been taken for the checker's mistakes. Each was judged afresh against the promise's words, and in each the promise had held. A second model read the new checks, and each has a test with planted faults that it must catch.

| Seed | The breach | Why the promise held | The new check |
|---|---|---|---|
| 7100 | P7: "Low damping, not certified" rose while the votes read 7%. | The damping had truly fallen from 8 to 4%, and all five areas sent a doubt of a fall that was over 300, where 30 is sure. The manual names such a fall as grounds. | A sure doubt backs an alert of that kind, at the size of that window. It backs no emergency and no other kind. |
| 8837 | P7: a young alarm showed 20.4 mHz, where the only warning had 3.3. | Another honest area reported 20.4 mHz of the same swing as `oscillating`. The level went by the warning alone. | Such an area may give the size only in the alarm's first 4 s, and only if the warnings' own sizes reach its level. The reader called this a little weaker, since it trusts the product's table of levels. |
| 8834 | Promise 50: an alarm cleared during an undamped swing of 31 mHz. | There was no such swing. A ringdown was dying away at 8%, through 31, 14 and 5 mHz. The truth gave it the pole of a limit cycle that had just begun, and was under 1 mHz. | A limit cycle counts by its own size. |

The earlier guess for 8834 was wrong: it was that the ringdown had hidden the cycle. That seed fails only on commit 1d7a61a5, so its kept history was judged again by the new check.

**A lead from 7100.** The error model decides `model_fails`, and no fixed rule makes it wait for an honest area's doubt. So that alert's P7 rests partly on the model's weights. The new check would show a case, and none has shown in the seeds below.

### The seeds before the release

On four commits from b56f6088 to 46a87224, 84 new seeds had 33,426 faults, and five showed a breach. Seed 9814 was run apart from those.

| Seed | The first breach | Cause | What changed |
|---|---|---|---|
| 678455650 | The cluster did not recover. | The simulated sensors' server. Areas that lost power before they had asked for frames left connections that never ended, and those took all its places. | An idle connection gives way, as at the gateway's C37.118 output. |
| 678455652 | Promise 40: frames were never acknowledged. | The checker. An area lost its connection in a cut, and was paused when the cut ended, so it could not dial. | Such a pause owes no frames. One that keeps its connection still does. |
| 678455653 | P4: version 2 had no honest estimate. | The checker. That version only added notices, but was judged on samples that the areas looked at after version 1 was fitted. | A version goes by the time of its fits. |
| 336729810 | P6: an emergency was not up. | The checker. In its own run nobody shelves, and a level from 200 s before still stood for lack of evidence. The real alarm had been shelved, and rose again as the alert that its windows called for. | An alarm that has risen again owes the level of a judge that began 30 s before that. |
| 336729833 | Promise 40: frames were never acknowledged. | An area started with a wrong clock and no coordinator, and quarantined good frames. | It is open, as [SI7](bugs/si7-wrong-clock-quarantines-at-a-start.md). |
| 9814 | P7: no area backed an alarm's size. | The checker. An honest area had that size in a new swing, placed at 0.91 Hz with a width of 0.46 Hz. The notice at 0.80 Hz rightly counted it. | The check of alarms gives such a swing the reach that the check of notices does. |

**Reading a false breach's log found a true one.** In 336729810 the alarm had also stayed away for a minute after an earlier shelving, which no check saw. That was [SI6](bugs/si6-swing-seen-by-few-stays-shelved.md).

**SI5's first simulated test could not fail.** With a fault budget of 0, the restarted area ordered a refit, which listed the swing anyway. It now has a budget of 1, and fails on the old code.
The check of P6 excuses an area's reports once its process has ended. As a trial, 17 runs with 447 kills and stops of areas were judged without that excuse. Three reports were missing, each of an area whose disk hung when it was stopped.

### The release's run

On commit 6d85bb8a, **77 new seeds had 34,398 faults, and three showed a breach.** None lost data or gave a wrong number.
They were 199439984 to 199440003, 891014313 to 891014341, and 83254578 to 83254605. They took 29 minutes on one to five AMD EPYC cores, or 114 core-minutes. That is about 300 faults a minute for each core.

Five of them, with two of the three that failed, were run again in new processes. Each gave the same ledger, the same alarms and the same history.

| Seed | The first breach | Cause | What changed |
|---|---|---|---|
| 891014318 | Promise 51: one swing had two alarms. | As an outage ended, the unrecorded emergency was listed beside the logged alert, for under a second. | It is open, as [SI8](bugs/si8-two-alarms-as-an-outage-ends.md). |
| 891014321 | P7: a growing alarm showed 43 mHz, where the only growing report had 34. | The checker, as in 8837. Another honest area had 43 mHz of that swing as `sustained`, and the 34 mHz alone called for the emergency. | A milder warning in the alarm's own window may give its size, if the graver ones reach its level. |
| 199439996 | Promise 132: an area with no frames had no alarm. | The leader restarted every few seconds, and each took the area for one that was starting. | It is open, as [SI9](bugs/si9-restarts-hide-a-dark-area.md). |

The second model that read the check for 891014321 accepted it, but called it weaker than the one that it replaced. The manual's proof had said that every confirmed size comes from a report of the alarm's own kind, and it now names this exception.

**The rate of new findings has not fallen to zero.** These 161 seeds showed five bugs: SI6 to SI9, and the one in the simulated sensors. More seeds will probably show more.
