# The journal

Each page records one design decision: the problem, the options with their numbers, and what failed. Its figures and its words are those of the day on which it was written.
[The manual](../docs/README.md) describes the product as it is today.

| To find | Look in |
|---|---|
| Why a part is built as it is | Its topic: [swings](#finding-swings), [ringdowns](#ringdowns), [the ambient series](#the-ambient-series), [alarms](#events-and-alarms), [the gateway](#the-gateway-and-the-control-room), [inputs](#streams-and-recordings), [raw samples](#raw-samples), [coordination](#coordination-and-time), [the ledger](#the-ledger) or [running a cluster](#running-a-cluster) |
| Where the time goes | [Cost and delay](#cost-and-delay) |
| Whether an idea has been tried | The table at the end of its topic, which has the designs that were replaced or that lost |
| How a release was checked | [Ways of testing](#ways-of-testing), and [the checks of each release](#the-checks-of-each-release) |
| The story of one bug | [`bugs/`](bugs), where a file's name starts with the bug's id. A test that it names may have been deleted with a replaced design. |
| What to try next | [The leads](leads.md), and [the trials that are not in the product](trials/README.md) |

Older pages say *liar* for a faulty area, and *half* for an area's primary or its standby. The oldest say *ballot* or *opening* for an area's report.

## Finding swings

- [Detection that needs no model](detection.md)
- [Watching every sensor](every-sensor.md)
- [Fast swings, and swings in voltage](fast-and-voltage-swings.md)
- [From the areas' swings to notices](notices.md)
- [Judging a swing by its odds](swing-odds.md)
- [Two plain rules beside the odds](plain-rules-for-swings.md)
- [When a swing is a warning](warnings.md). Its first design was replaced by its second, and [the odds](swing-odds.md) have replaced several of its tests.
- [Forced or natural](forced-oscillations.md). [A swing's history](swing-history.md) has since simplified its rule.
- [Judging a swing by its history](swing-history.md)
- [Naming a swing's source](source-location.md)
- [False alarms on real grids, at any pace](false-alarms.md). The ambient estimator that it measures [was replaced](ambient-learned.md).
- [What a signal really measures](pace.md)
- [Each signal's own rate](own-rates.md)
- [A PMU on a dead line](dead-lines.md)
- [Telling a wrong clock from an island](clocks-and-islands.md)

## Ringdowns

How one area fits its samples:

- [The local estimator](local-estimator.md)
- [Telling a harmonic from a mode](harmonics.md)
- [Fitting the error model with severe faults](fourth-fitting.md)
- [The fit in Python, with three kernels](python-fit.md)
- [Finding where a disturbance began](onsets.md)
- [Tying the modes' phases to one disturbance](disturbance-phases.md)
- [Disturbances that a ringdown hides](hidden-disturbances.md)
- [The common frequency bends and wanders](common-trend.md)
- [Tones as terms of the fit](tones-in-the-fit.md)
- [Checking that the model holds](model-check.md)

How the areas' estimates become one:

- [The consensus solver](consensus-solver.md)
- [The witness rule](witness-rule.md). The rule stands, but the gates after it were replaced.
- [The standard error, the gates and the range](witness-gates.md). Its gates were replaced too, last by the error model.
- [One error model in place of fifteen vetoes](error-model.md)
- [Honest intervals, and which withheld modes are listed](intervals-and-listing.md). Its interval was replaced by the error model's.
- [How to weigh the chance of a fall](chance-of-a-fall.md)
- [A figure says what time it describes](describes-until.md)
- [Telling a second camp from honest disagreement](second-camp.md)
- [Naming liars without blaming honest areas](reputation.md)
- [The analyst's pooled fit](pooled-fit.md)

What is still missed, and how that is measured:

- [Deciding what counts as answerable](accuracy-measure.md)
- [Errors that all areas share](shared-errors.md)
- [Why large grids answered less, and what the misses are](large-grids.md)
- [What the remaining misses and wrong answers share](remaining-misses.md)
- [Beside other estimators](peers.md)

| No longer the design | What happened |
|---|---|
| [One table of withholding rules](withholding-rules.md) | Replaced by [one error model](error-model.md). |
| [What an area knows before the fault](known-tones-and-modes.md) | All three designs lost. Tones later became [terms of the fit](tones-in-the-fit.md). |
| [Fitting ringdowns over pairs of areas](pairs-for-ringdowns.md) | Tried, and not kept. |

## The ambient series

- [When an ambient alarm rises and clears](ambient-recovery.md)
- [Votes from three areas, and two fitted networks](ambient-learned.md). This is today's estimator.
- [A fall shows sooner: tails, and three times the training](ambient-tails.md)
- [A cheaper ambient series, band powers, and one clean fitting](ambient-band-powers.md)
- [Teaching the votes that a mode can collapse](ambient-collapses.md)
- [Shapes in the ambient series](ambient-shapes.md). It was written for pairs of areas, which are now groups of three.
- [Baselines from a digest of each ten minutes](baselines.md)
- [What a damping goes with](associations.md)

[The fitted networks](ambient-learned.md) replaced the estimator of all these pages, which are in the order of their writing.

| No longer the design | What happened |
|---|---|
| [The ambient estimator](ambient-estimator.md) | The first design, in which each area voted alone. |
| [Checking the ambient model over time](ambient-checks.md) | Its search for changes was replaced by the tracker. |
| [Humps that passed for ambient modes](ambient-humps.md) | Its rules went with that estimator. |
| [Pairs of areas in the ambient series](ambient-pairs.md) | Pairs of areas became groups of three. |
| [Tracking each mode's damping](ambient-tracker.md) | Its threshold was replaced by the rivals. |
| [A fall against its rivals](ambient-rivals.md) | Replaced by the networks' odds. |
| [One false warning a week](ambient-false-rate.md) | It set the margins of the rivals. |
| [Larger groups, more signals and a pooled figure, against the pairs](ambient-groups.md) | It weighed groups of three, which the networks now use. |
| [What the ambient series costs](ambient-cost.md) | [Later figures](ambient-band-powers.md) replace these. |
| [A wary chain for the ambient figure](ambient-wary-figures.md) | Replaced by the networks' intervals. |
| [Dating an ambient figure](ambient-dates.md) | The date was built, and then undone. |

## Events and alarms

- [One tracker, and alarms that liars cannot bend](tracker.md)
- [Confirming late windows with the leader's function](late-windows.md)
- [One account of each swing](one-account.md)
- [The judge as a pure function](pure-judge.md)
- [One right alarm for each swing](one-right-alarm.md)
- [An alarm ends or eases only on evidence](ending-on-evidence.md)
- [The log is the only book of alarms](one-book.md)
- [Events that every gateway agrees on](events.md). [The tracker](tracker.md) has since changed its revisions and ids.
- [Alarms that two gateways agree on, and that stay quiet on a quiet grid](alarms.md). The gateways still agree in this way. [The tracker](tracker.md) replaced the later rules.
- [From a decision to the screens, the log and the webhook](alarm-delivery.md). Its webhook and its reserved ids were replaced, last by [the one book](one-book.md).
- [One route for a late swing](one-late-route.md). Late reports are no longer summed up: see the next page.
- [Carrying late reports unchanged](late-reports-unchanged.md)

| No longer the design | What happened |
|---|---|
| [One id, one body](one-id-one-body.md) | Replaced by [the one book of alarms](one-book.md). |
| [Swings that nobody heard](outages.md) | Replaced by [one route for a late swing](one-late-route.md). |

## The gateway and the control room

- [Getting a record to the operator, or saying that there is none](gateway-stream.md)
- [The stream, to many clients over a real network](stream-to-clients.md)
- [An estimate that lands after its deadline](late-estimates.md)
- [Why reads of history were slow](gateway-reads.md)
- [A year of history: checkpoints, and the queries on it](checkpoints.md)
- [Reaching the control room's other systems](control-room.md)
- [The operator's desk: limits, the shift log and call-outs](desk.md)
- [Planners, neighbours and analysts](sharing-results.md)
- [Nine faults in the console, and their three causes](console.md)
- [Colour means "act"](console-colour.md)

## Streams and recordings

- [One signal map, in place of guesses](signal-map.md)
- [Stated or assumed](stated-or-assumed.md)
- [Which phasors to read, and how to ask for them](choosing-phasors.md)
- [When to read frequency from the angle](frequency-from-angle.md)
- [Resampling without delay](resampling.md)
- [Trusting a stream's configuration and its clock](configuration-changes.md). Frames of a doubtful layout are now [stored first](store-first.md).
- [One concentrator for many areas](shared-concentrator.md)
- [Two concentrators, and each PMU once](two-concentrators.md)
- [Reading and analyzing long recordings](reading-recordings.md)
- [Studying an archive](study.md)
- [A study decides its areas once](study-areas.md)
- [Why there is no STTP input](sttp.md)

## Raw samples

- [Store first, and rule on the layout later](store-first.md)
- [When areas talk to stores](shipping.md)
- [The room on a store](room-on-a-store.md)
- [What one area can cost another node](what-an-area-can-cost.md)
- [Knowing what is missing](acknowledged-ranges.md). Its rules for several streams were replaced by those of the next page.
- [Acknowledging each stream by itself](stream-ranges.md)
- [What a replay lacks, and what it rests on](replay-remarks.md)
- [The limits of an area: rate, room and spool](limits-of-an-area.md)
- [How a store files samples](sample-files.md). Its compression was replaced by that of the next page.
- [Packing frames near their entropy](packing.md)
- [Samples expire by the samples that follow them](expiry.md)
- [Keeping an event's samples beyond the day](held-samples.md)
- [Samples over long, narrow and lossy links](long-links.md)
- [What paces a backlog](backlogs.md)
- [Adding a store](adding-a-store.md)

## Coordination and time

- [The coordinator's core, and what a round costs](protocol-core.md)
- [Who leads, and when a standby takes over](failover.md)
- [When a window is solved again](revisions.md)
- [A standby for each area](standby.md)
- [Who waits for whom, in three sites with standbys](who-waits-for-whom.md)
- [Answering when machines are too slow](overload.md)
- [Whose clock closes a window](cluster-time.md). The next two pages changed how a time is followed and confirmed.
- [One follower of the time, with two bounds](time-follower.md). Its ways to confirm a time without samples were deleted.
- [Never record past the samples](never-past-the-samples.md)

## The ledger

- [The start gate, and the rule for restarting with no quorum](start-gate.md)
- [Rejoining from the old copy](rejoining.md)
- [`recover` works on a copy, and the log is read by etcd's rules](last-disk.md)
- [Two control centres](centres.md)
- [Sealing in two steps](ledger-sealing.md)
- [Hedged requests to etcd, without flooding it](ledger-client.md)
- [Which etcd, and reads that do not depend on it](ledger-etcd-release.md)
- [Short gaps between etcd's leaders](ledger-elections.md). Only its last section is in use.

## Running a cluster

- [One supervisor that forks, and has no event loop](supervisor.md). Large clusters now fork their areas from [a lean fork server](area-memory.md).
- [Settings change while the cluster runs](live-settings.md)
- [Backing up a cluster whose disks must never go back in time](backup.md)
- [Who is trusted](trust.md)
- [Switches that are off by default](switches.md)

## Cost and delay

The whole system, the newest first:

- [Where the time goes, at full size and beyond](where-the-time-goes.md)
- [A shorter path from the close to the record](shorter-path.md)
- [The fleet and 1,000 areas on separate machines](separate-machines.md)
- [A real fleet, and what the speed work came to](fleet-and-speed.md)
- [What is left of an area's cost, and of the delay](cost-and-delay.md)
- [The baseline](baseline.md)

An area:

- [An area's close, and areas of many streams](area-close.md)
- [An area's window](area-window.md)
- [What a ringing area's fit costs](fit-cost.md)
- [What a live area costs](live-area-cost.md)
- [An area sleeps until its frames are due](wakes.md)
- [From frames to conditioned signals, by kernels](front-end.md)
- [The ringdown's fit at half the cost](cheaper-fit.md)
- [What detection costs](detection-cost.md)
- [A draft of the fit, confirmed at the close](drafts.md)
- [Where native kernels pay, and where they do not](kernels.md)
- [An area's memory: from 15 MiB to 12, against a target of 10](area-memory.md)
- [What an area and a store spend outside the fit](area-cpu.md)

The leader and the stores:

- [The leader's time](leaders-time.md)
- [Fewer steps in the leader's count](fewer-steps-in-a-count.md)
- [The usual report of a pair](the-usual-report.md)
- [The leader's cost: tables for machines, and turns in the rounds](tables-and-turns.md)
- [Two round trips, and a leader for 4,000 areas](two-trips.md)
- [Rounds that the leader works out by itself](foreseen-rounds.md)
- [Waiting, relays and the number of rounds](stragglers.md)
- [Where one leader stops](four-thousand-areas.md)
- [More areas than the stores have time for](crowded-stores.md)
- [Three stores under a thousand pairs](stores-under-a-thousand-pairs.md)
- [The speed of repair, replay and shipping](stores-speed.md)

| No longer the design | What happened |
|---|---|
| [Fitting before the window closes](early-fit.md) | It lost to [a draft that is confirmed at the close](drafts.md). |
| [Confirming a fit in place of repeating it](turns.md) | An area no longer repeats an earlier window's vote. Only areas that are [behind](overload.md) still take turns. |
| [One process for many areas](shared-process.md) | It saved memory, but no time. |

## Ways of testing

- [A simulator that can be asked about any moment](simulator.md)
- [A generator that no model has seen](unseen-generator.md)
- [How the drill aims, cuts and judges](drill.md)
- [Simulating the whole cluster](simulation.md)
- [A fleet that is weeks old](endurance.md)
- [Two hours with rolling restarts](soak.md)
- [Making the tests' verdict one that can be trusted](trusting-the-tests.md)
- [A second reading of the replaced tests](check-of-replaced-tests.md)
- [Leads that are still to be tried](leads.md)

## The source and the manual

- [A manual by task](manual-by-task.md)
- [Where things are in the source, and an audit of it](source-layout.md)
- [Making the source smaller, a third time](smaller-source-again.md)
- [Making the source smaller](smaller-source.md)
- [A smaller gateway, by fewer mechanisms](gateway-source.md)

## The checks of each release

### 0.9.0

- [A check of the gateway's crowds](check-of-the-gateways-crowds.md)
- [A check of the faster stores](check-of-the-faster-stores.md)
- [A check of the faster core](check-of-the-faster-core.md)
- [A check of the first fixes after b56f6088](check-of-the-first-fixes.md)
- [The check of release 0.9.0](check-of-0.9.0.md)
- [The check of the speed work after 0.8.0](check-of-the-speed-work-after-0.8.0.md)
- [The check of the second redesigns after 0.8.0](check-of-the-second-redesigns-after-0.8.0.md)
- [The rig's check of the one book of alarms](check-of-the-one-book.md)
- [The check of the first redesigns after 0.8.0](check-of-the-first-redesigns-after-0.8.0.md)

### 0.8.0

- [The check of 0.8.0](check-of-0.8.0.md)
- [The old cases, on 0.8.0](cases-of-0.8.0.md)
- [What the fixes after 0.7.0 cost](cost-of-the-fixes-after-0.7.0.md)

### 0.7.0

- [The check of 0.7.0](check-of-0.7.0.md)
- [The old cases and the changed tests, on 0.7.0](cases-of-0.7.0.md)
- [Release 0.7.0 beside 0.6.0 and the first version](three-versions.md)
- [Installing, upgrading and running 0.7.0](release-0.7.0.md)
- [One archive for control rooms with no network](release-archive.md)
- [The alarms, measured at release 0.7.0](alarms-at-the-release.md)
- [The check of the speed work](check-of-speed.md)
- [The check of continuity](check-of-continuity.md)
- [The check of the redesigns of 0.7.0](check-of-the-redesigns.md)

### 0.6.0

- [The final check of 0.6.0](final-check.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [The estimator after the fixes, beside 0.5.0](estimates-after-the-fixes.md)
- [The estimator after the second fixes](estimates-after-the-second-fixes.md)
- [The estimator after the third fixes](estimates-after-the-third-fixes.md)
- [The loosened tests that let a wrong answer pass](loosened-tests.md)
- [Loosened tests of modes and of their alarms](loosened-tests-of-modes.md)
- [Finds whose write-ups were lost](finds-without-write-ups.md)
