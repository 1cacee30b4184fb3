# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are those of the day on which it was written,
and [the manual](../README.md#manual) has today's. The files on single bugs are in [`bugs/`](bugs), named by their ids.

## Finding swings

- [Detection that needs no model](detection.md)
- [Fast swings, and swings in voltage](fast-and-voltage-swings.md)
- [What a signal really measures](pace.md)
- [Each signal's own rate](own-rates.md)
- [A PMU on a dead line](dead-lines.md)
- [Stated or assumed](stated-or-assumed.md)
- [Telling a wrong clock from an island](clocks-and-islands.md)
- [Watching every sensor](every-sensor.md)
- [What detection costs](detection-cost.md)
- [From the areas' swings to notices](notices.md)
- [When a swing is a warning](warnings.md)
- [False alarms on real grids, at any pace](false-alarms.md)
- [Judging a swing by its odds](swing-odds.md)
- [One right alarm for each swing](one-right-alarm.md)
- [Naming a swing's source](source-location.md)
- [Forced or natural](forced-oscillations.md)
- [Judging a swing by its history](swing-history.md)

## Ringdowns

- [The local estimator](local-estimator.md)
- [The fit in Python, with three kernels](python-fit.md)
- [What a ringing area's fit costs](fit-cost.md)
- [How to weigh the chance of a fall](chance-of-a-fall.md)
- [Finding where a disturbance began](onsets.md)
- [Tying the modes' phases to one disturbance](disturbance-phases.md)
- [Checking that the model holds](model-check.md)
- [The witness rule](witness-rule.md)
- [The standard error, the gates and the range](witness-gates.md)
- [One error model in place of fifteen vetoes](error-model.md)
- [The common frequency bends and wanders](common-trend.md)
- [Disturbances that a ringdown hides](hidden-disturbances.md)
- [Tones as terms of the fit](tones-in-the-fit.md)
- [One table of withholding rules](withholding-rules.md)
- [Errors that all areas share](shared-errors.md)
- [Honest intervals, and which withheld modes are listed](intervals-and-listing.md)
- [What an area knows before the fault](known-tones-and-modes.md)
- [Why large grids answered less, and what the misses are](large-grids.md)
- [A figure says what time it describes](describes-until.md)
- [Telling a second camp from honest disagreement](second-camp.md)
- [Naming liars without blaming honest areas](reputation.md)
- [The consensus solver](consensus-solver.md)
- [Fitting ringdowns over pairs of areas](pairs-for-ringdowns.md)
- [What the remaining misses and wrong answers share](remaining-misses.md)
- [The analyst's pooled fit](pooled-fit.md)
- [Deciding what counts as answerable](accuracy-measure.md)
- [A simulator that can be asked about any moment](simulator.md)

## The ambient series

- [A cheaper ambient series, band powers, and one clean fitting](ambient-band-powers.md)
- [Votes from three areas, and two fitted networks](ambient-learned.md). It replaces the estimator of the entries below.
- [One false warning a week](ambient-false-rate.md)
- [Larger groups, more signals and a pooled figure, against the pairs](ambient-groups.md)
- [What the ambient series costs](ambient-cost.md)
- [A fall against its rivals](ambient-rivals.md)
- [Tracking each mode's damping](ambient-tracker.md)
- [A wary chain for the ambient figure](ambient-wary-figures.md)
- [Shapes in the ambient series](ambient-shapes.md)
- [The ambient estimator](ambient-estimator.md)
- [Checking the ambient model over time](ambient-checks.md)
- [Humps that passed for ambient modes](ambient-humps.md)
- [Pairs of areas in the ambient series](ambient-pairs.md)
- [Baselines from a digest of each ten minutes](baselines.md)

## Events, alarms and the gateway

- [Reaching the control room's other systems](control-room.md)
- [One account of each swing](one-account.md)
- [The judge as a pure function](pure-judge.md)
- [From a decision to the screens, the log and the webhook](alarm-delivery.md)
- [Never record past the samples](never-past-the-samples.md)
- [The log is the only book of alarms](one-book.md)
- [The operator's desk: limits, the shift log and call-outs](desk.md)
- [One id, one body](one-id-one-body.md), which that has replaced
- [The alarms, measured at release 0.7.0](alarms-at-the-release.md)
- [One tracker, and alarms that liars cannot bend](tracker.md)
- [Events that every gateway agrees on](events.md)
- [Alarms that two gateways agree on, and that stay quiet on a quiet grid](alarms.md)
- [Swings that nobody heard](outages.md)
- [One route for a late swing](one-late-route.md)
- [Carrying late reports unchanged](late-reports-unchanged.md)
- [An estimate that lands after its deadline](late-estimates.md)
- [Getting a record to the operator, or saying that there is none](gateway-stream.md)
- [Why reads of history were slow](gateway-reads.md)
- [A year of history: checkpoints, and the queries on it](checkpoints.md)
- [A smaller gateway, by fewer mechanisms](gateway-source.md)
- [Nine faults in the console, and their three causes](console.md)
- [Colour means "act"](console-colour.md)

## Streams and recordings

- [One signal map, in place of guesses](signal-map.md)
- [Which phasors to read, and how to ask for them](choosing-phasors.md)
- [Trusting a stream's configuration and its clock](configuration-changes.md)
- [When to read frequency from the angle](frequency-from-angle.md)
- [Resampling without delay](resampling.md)
- [One concentrator for many areas](shared-concentrator.md)
- [Reading and analyzing long recordings](reading-recordings.md)

## Raw samples

- [Store first, and rule on the layout later](store-first.md)
- [Two concentrators, and each PMU once](two-concentrators.md)
- [Settings change while the cluster runs](live-settings.md)
- [The limits of an area: rate, room and spool](limits-of-an-area.md)
- [A standby for each area](standby.md)
- [Samples expire by the samples that follow them](expiry.md)
- [When areas talk to stores](shipping.md)
- [Samples over long, narrow and lossy links](long-links.md)
- [Knowing what is missing](acknowledged-ranges.md). Its rules for several streams are replaced by the next.
- [Acknowledging each stream by itself](stream-ranges.md)
- [What a replay lacks, and what it rests on](replay-remarks.md)
- [How a store files samples](sample-files.md)
- [Packing frames near their entropy](packing.md)
- [The speed of repair, replay and shipping](stores-speed.md)
- [Adding a store](adding-a-store.md)
- [The stream, to many clients over a real network](stream-to-clients.md)
- [More areas than the stores have time for](crowded-stores.md)
- [A fleet that is weeks old](endurance.md)
- [Two hours with rolling restarts](soak.md)
- [Keeping an event's samples beyond the day](held-samples.md)
- [Backing up a cluster whose disks must never go back in time](backup.md)

## Coordination, the ledger and time

- [The coordinator's core, and what a round costs](protocol-core.md)
- [Who leads, and when a standby takes over](failover.md)
- [When a window is solved again](revisions.md)
- [One follower of the time, with two bounds](time-follower.md)
- [Whose clock closes a window](cluster-time.md)
- [Short gaps between etcd's leaders](ledger-elections.md)
- [Which etcd, and reads that do not depend on it](ledger-etcd-release.md)
- [Hedged requests to etcd, without flooding it](ledger-client.md)
- [Sealing in two steps](ledger-sealing.md)
- [Two control centres](centres.md)
- [The start gate, and the rule for restarting with no quorum](start-gate.md)
- [Rejoining from the old copy](rejoining.md)
- [`recover` works on a copy, and the log is read by etcd's rules](last-disk.md)
- [One supervisor that forks, and has no event loop](supervisor.md)

## Cost and delay

- [The baseline](baseline.md)
- [Where the time goes, at full size and beyond](where-the-time-goes.md)
- [The leader's time](leaders-time.md)
- [What is left of an area's cost, and of the delay](cost-and-delay.md)
- [The fleet and 1,000 areas on separate machines](separate-machines.md)
- [What an area and a store spend outside the fit](area-cpu.md)
- [An area's memory: from 15 MiB to 12, against a target of 10](area-memory.md)
- [Where native kernels pay, and where they do not](kernels.md)
- [From frames to conditioned signals, by kernels](front-end.md)
- [An area's window](area-window.md)
- [An area sleeps until its frames are due](wakes.md)
- [A real fleet, and what the speed work came to](fleet-and-speed.md)
- [The ringdown's fit at half the cost](cheaper-fit.md)
- [What a live area costs](live-area-cost.md)
- [A draft of the fit, confirmed at the close](drafts.md)
- [Fitting before the window closes](early-fit.md)
- [Confirming a fit in place of repeating it](turns.md)
- [Rounds that the leader works out by itself](foreseen-rounds.md)
- [Two round trips, and a leader for 4,000 areas](two-trips.md)
- [The leader's cost: tables for machines, and turns in the rounds](tables-and-turns.md)
- [Waiting, relays and the number of rounds](stragglers.md)
- [Answering when machines are too slow](overload.md)
- [One process for many areas](shared-process.md)
- [Where one leader stops](four-thousand-areas.md)

## Checks and upkeep

- [Trials that are not in the product](trials/README.md)
- [A generator that no model has seen](unseen-generator.md)
- [Beside other estimators](peers.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [How the drill aims, cuts and judges](drill.md)
- [Simulating the whole cluster](simulation.md)
- [The estimator after the fixes, beside 0.5.0](estimates-after-the-fixes.md)
- [The estimator after the second fixes](estimates-after-the-second-fixes.md)
- [The estimator after the third fixes](estimates-after-the-third-fixes.md)
- [Release 0.7.0 beside 0.6.0 and the first version](three-versions.md)
- [The rig's check of the one book of alarms](check-of-the-one-book.md)
- [The check of the speed work after 0.8.0](check-of-the-speed-work-after-0.8.0.md)
- [The check of the second redesigns after 0.8.0](check-of-the-second-redesigns-after-0.8.0.md)
- [The check of the first redesigns after 0.8.0](check-of-the-first-redesigns-after-0.8.0.md)
- [The check of 0.8.0](check-of-0.8.0.md)
- [The old cases, on 0.8.0](cases-of-0.8.0.md)
- [The check of 0.7.0](check-of-0.7.0.md)
- [The old cases and the changed tests, on 0.7.0](cases-of-0.7.0.md)
- [The check of the speed work](check-of-speed.md)
- [The check of continuity](check-of-continuity.md)
- [The check of the redesigns of 0.7.0](check-of-the-redesigns.md)
- [Installing, upgrading and running 0.7.0](release-0.7.0.md)
- [The final check of 0.6.0](final-check.md)
- [Finds whose write-ups were lost](finds-without-write-ups.md)
- [The loosened tests that let a wrong answer pass](loosened-tests.md)
- [Loosened tests of modes and of their alarms](loosened-tests-of-modes.md)
- [Making the source smaller](smaller-source.md)
- [Making the source smaller, a third time](smaller-source-again.md)
- [Studying an archive](study.md)
- [What a damping goes with](associations.md)
- [Planners, neighbours and analysts](sharing-results.md)
- [Why there is no STTP input](sttp.md)
- [Who is trusted](trust.md)
- [Switches that are off by default](switches.md)

[What the fixes after 0.7.0 cost](cost-of-the-fixes-after-0.7.0.md), and the [leads](leads.md) that are still to be tried, have their own pages.
