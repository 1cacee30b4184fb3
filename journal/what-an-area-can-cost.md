# What one area can cost another node

## The problem

A tenth of the areas may lie. Each release put limits on the fields that had caused trouble, and each new field brought the trouble back. On b56f6088, one area could stop every store with one question, with a stream of probes, or with a batch of 3 kB. The same batch stopped a gateway. The pages `bugs/ny1-*` to `bugs/ny6-*` have those cases.

## The rules

1. Every field that an area can send has a row in the tables below. `tests/liars/test_stated_bounds.py` fails if one has none.
2. Work is charged to the area that causes it. A request is counted before it is served. A job is charged its whole time limit first, and gets back what it does not use.
3. No node unpacks another node's batch in the thread that keeps its deadlines or acknowledges samples. That work runs in a **worker**: a process that the kernel ends when the job has used its processor time (`system/workers.py`). A job may give 64 MiB at once. One area's error ends only its own part.
4. Work on a store's own database cannot move to another process, so it is done in steps of 2,000 rows or one batch.

## Links

| What an area sends | Bound | Who pays |
|---|---|---|
| Connections and handshakes, at any port | They wait in line, and take about half of the node's time at most. The machines that dial take turns. Services have a line of their own, which takes turns with the areas' line. | The machine that dials |
| Bytes to a coordinator | 64 KiB in a message and in a second. A message counts as 256 bytes more. | Its link is dropped for 5 s. |
| Bytes to a store | 4 MiB in a message, and `area_bytes_per_s`. All heavy senders share 64 MB/s. | Likewise, or its link waits. |
| Requests to a store | 100 a second. Four claims or names count as one more. | Its link is dropped for 5 s. |
| TLS records, pieces of stripes and parts of messages | Their overhead may be 128 bytes for each message, a 32nd of its bytes, and 64 KiB. | Likewise |
| Probes, echoes and welcomes on stripes | 80 a second, and 4,096 after a pause | Its stream is broken. |
| A trace, to its two readers | One hour of slots when the link opens, and then 1,000 bytes a second. The reader dials every 3 s at most. | Its link is dropped. |
| Rows, to the mailbox of an area on its machine | 2 KiB each. A bad row closes the mailbox for 0.1 s. | The leader then reaches that area directly. |

## Fields

### To a coordinator

| Type | Fields | Who loops over them | The most work |
|---|---|---|---|
| `WindowClosed` | `end` | `Roster.closed`, `Heard.add` | It is a key, and is dropped unless it lies in the span that `Heard` keeps. |
| `WindowClosed` | `report` | The solve, the notices, and each gateway's rules and tracker | A fixed row of 8 votes and 4 swings, and 2,900 bytes of flows. It is kept once for each window. |
| `WindowClosed` | `late_reports` | `Heard.add`, and then a revision | 6 reports. Each window keeps one of them for each half. |
| `WindowClosed` | `late_span_s` | `Roster._count` | It is cut to the windows that can still be revised. |
| `WindowClosed` | `wall_s`, `newest_sample_s`, `steady_s`, `whole_sensors`, `is_behind`, `is_resting` | The cluster's clock, and the choice between two halves | One value in a sort of all areas |
| `WindowClosed` | `kept_s`, `owed_since` | Nobody | None |
| `WindowClosed` | `health`, `old_swing`, `mailbox` | See their own rows. | Only the newest of each is kept. |
| `Health` | `sensors`, `usable_sensors` | `Roster.set_waits` | The wait for a large area, which has a fixed ceiling |
| `Health` | `problems`, `ailing`, `streams`, `backlog` | The status, and each gateway's alarms | 8 texts of 200 characters, 32 sensors and 32 streams. With the band sizes, that is 35 kB of a status. |
| `Health` | `band_sizes` | Each gateway's limits | 128 rows |
| `Health` | `map_marks`, `fingerprints` | `SharedMaps`, `SharedPmus` | 4,096 marks and 1,024 fingerprints |
| `Health` | `settings_version`, `settings_checksum`, `nominal_hz` | The status | One value |
| `Delivery` | `name`, `latency_ms`, `good_pct`, `is_redundant` | The status, and `/metrics` | 80 characters. Only a name that the description has becomes a series. |
| `Backlog` | `waiting_s`, `is_behind`, `dropped_s`, `dropped` | Each gateway's alarms | 8 spans, which are only printed |
| `OldSwing` | `first_end`, `last_end` | The tracker and the alarms | They are only compared. Nothing may loop over the time between them. |
| `OldSwing` | `kind`, `frequency_hz`, `amplitude_mhz`, `amplitude_mw`, `amplitude_mvar`, `amplitude_voltage_pct`, `windows` | The tracker and the alarms | One swing of 15 windows at a time. A record weighs at most 35 windows for it, and [confirms within a budget](late-windows.md). |
| `LateWindow` | `end`, `claim`, `damping_pct` | The tracker and the alarms | One value each |
| `Claim` | `area`, `frequency_hz`, `amplitude_mhz`, `amplitude_mw`, `over_ambient`, `amplitude_mvar`, `amplitude_voltage_pct`, `log_odds` | The tracker and the alarms | One value each |
| `Mailbox` | `name`, `network`, `key` | `Tables` | One route, of 32 bytes |
| `HandedOver` | `reports` | `Heard.add`, and then revisions | 180 reports. The leader lists 100 notices in a step. |
| `Reported` | `subject`, `report`, `span_s` | The attempt that asked | One report, as above. The span is only a figure in the record. |
| `Subject` | `series`, `end`, `version`, `attempt` | Nobody | It is compared with that of the present solve. |
| `Reply` | `epoch`, `subject`, `round`, `reply` | `Rounds.replied` | One vector of the solve's own size, for a round that has begun |
| `Replies` | `rows` | `Tables.unpack` | 32 signatures to check, and then a `Reply` for each |

### To a store

| Type | Fields | Who loops over them | The most work |
|---|---|---|---|
| `Put` | `blob`, `id`, `clock_ms` | `verify`, and the disk | One checksum of 4 MiB, within the area's share of the disk |
| `Promise` | `area`, `claims`, `id` | `Promises.add`, `expire` and `within`, and every other store | 1,024 claims. An area keeps 80,000 short ranges for each day of retention, and one day more. They are listed and expired in steps, a claim joins 250 in a step, and a worker verifies them. |
| `Find` | `area`, `span`, `id`, `after` | `Slots.find` | 256 names, and 1 ms of the store's time in a second |
| `Find` | `for_successor` | `left_by` | 16,384 ranges and 192 batches, one batch in a step. One question at a time, and 2 ms in a second. |
| `Fetch` | `names`, `id` | `Slots.get_some` | 4,096 names, and a reply that stops at 1 MiB |
| `BatchName` | `area`, `start_ms`, `end_ms`, `digest` | The index | One look-up |

### In a batch

| Type | Fields | Who loops over them | The most work |
|---|---|---|---|
| `_Body` | `half`, `start_ms`, `end_ms`, `claims`, `spared_bytes` | Stores and readers | 1,024 claims within 300 s |
| `_Body` | `compressed` | `unpack` | 16 MiB, and 30 s each for its frames and its layouts. Beyond that, the batch counts as damaged. |
| `Contents` | `runs`, `marks`, `rulings`, `echoes` | `PageReader` | A minute's batches get 8 GiB or 120 s. After half of that, they are read in the order in which they were stored. |
| `RawRun` | `configuration` | `layout_of` | A map of 4 MiB and 32,767 rows, within the batch's 30 s |
| `RawRun` | `stream`, `arrival_s`, `frames`, `times_s`, `quarantined`, `doubts`, `stretch`, `by_standby` | `Sorter`, `SampleBuffer`, and the writers of files | The job's time limit. Times must be finite. |
| `Ruling` | `stretch`, `seconds`, `configuration`, `doubts`, `is_final`, `arrival_s` | `ruled`, `layout_of` | As for a run |
| `Echo` | `source`, `stream`, `first_s`, `last_s`, `arrival_s` | `Sources` | 64 MiB of sources and 16 MiB of frames for one batch. A writer keeps to both. Only the layouts of the echoed frames are read. |
| `Mark` | `window_end`, `version`, `arrival_cutoff_s`, `estimator`, `fit_age_s`, `was_quiet`, `fit_ahead_s`, `traces` | `audit` | One mark for each window, with two traces at most |
| `Traces` | `newest`, `pieces`, `sums`, `tails_until_s` | `audit` | 70 minutes of pieces |

### Who unpacks another node's batches

| Job | Processor time | Share |
|---|---|---|
| A store compares the halves of a pair. | 10 s | 2 ms in a second for each half, and 0.2 s for all. The halves take turns. |
| A store looks whether a standby's batch has frames. | It unpacks at most 128 KiB itself, and decodes nothing. A larger batch goes to the worker. | It counts towards the row above. |
| A store fills in echoes before it trims a slot. | 600 s | For each half and slot |
| A half compares its batches with the other's. | It waits 3 s, and 1 s for each MB of its own. The job may then go on for 30 s. | One worker. What is not compared in time is stored twice. |
| A gateway reads waveforms, a shape or a report's samples. | 20 s, and 4 s for each second. That is 0.2 s and 4 ms a PMU if `pmus` is given. | Three areas at once. Those that have cost least go first. |
| A gateway lists an area's ranges. | 20 s | Likewise |
| A gateway makes a download. | 600 s, and 10 s for each second, for each area | Eight at once. It ends when its client leaves. |
| A gateway surveys the flows and the PMUs. | 300 s for all areas | 60 s divided by f + 1 for each, and then equal shares of the rest |
| `replay`, `audit`, a backup's flows and an event's package | No limit but those of a batch and of a minute | These keep no deadline. One area's error is reported as that area's. |

## The options

| Option | Outcome |
|---|---|
| A limit on the rows of a map | It is kept, for memory, but it is not enough. A map of 30,000 rows on 800 stations still takes minutes, and one station of 15,000 phasors takes 4.4 s with no map. |
| Weighing a batch before it is parsed | Not built. An honest stream of 1,100 PMUs with a map takes 1.8 s to read for the first time, so any weight that admits it lets a liar stall a thread for seconds. |
| A thread | Not built. It cannot be ended, and it shares the interpreter's lock with the deadline. |
| A timer's signal inside the node | Only for `unpack`, where it lets a reader skip one batch and keep the rest. It would still stall a deadline, and it cannot end a call into C. |
| A forked worker | Not built. It would start faster, but a gateway has threads, whose locks a child would inherit. |
| A new process for each request, as for a report | A start takes 0.8 s, and the layouts would be read again each time. So workers stay for two minutes. |

## Measured

These are from one run each, on three cores of a busy machine, with 2,000 PMUs of 12 phasors at 60 frames a second, in 100 streams with a map row for every channel.

| Work | Processor time |
|---|---|
| Starting a gateway's worker, which takes 43 MB of its own | 0.8 s |
| A request to a worker that is running, for an area with no samples | 0.01 s |
| Unpacking 12 s: with new layouts, and with known ones | 2.9 s and 0.4 s |
| Comparing 2 s with the other half: likewise | 2.7 s and 0.16 s |
| Waveforms of 10 s | 16.6 s |
| A download of 12 s of frames, and of 4 s as CSV | 1.2 s and 6.1 s |

`tests/liars/test_extreme_messages.py` ran for 17 minutes, on seeds 1 to 69. The most lines that a node ran at once were 36,000 in a coordinator, 80,000 in a store and 67,000 in a gateway. It has one liar, and counts no time that is spent in C or in SQLite. No cluster with many liars has been run.

## Wrong guesses

- The first limit on waveforms was 0.2 s for each second. The area above needs 1.7 s.
- Only 64 layouts were kept, so an area of 100 streams found none of them, and needed 2.5 s for each round of its streams. Any time limit would have refused it. Now 256 are kept.
- A survey first began an area's looks again when it got more time. Several large areas could then all fail, though their work fitted in the total.
- At first a source of echoes was damaged if any of its layouts was slow. A lying half could then have had frames echoed while the worker knew its layouts, and made them unreadable for everyone else.
- The worker made a comparison a little slower. That showed that new batches could push a backlog's batch out of memory before its comparison ended, for ever.

## What is still open

These are from the code. None has been shown on a cluster.

- A liar can have 160,000 ranges with one day of retention, and 1.7 million with twenty. A successor's question passes over them all in one step. A store that starts reads them all once, and every other store copies them again, 5,000 at a time.
- If its `pmus` are not given, a liar counts as the largest area. It can then delay an event's report by 4 s for each second that the report shows.
- A command that reads all areas can lose two minutes or more to each liar for each minute of samples.
- A half checks its echoes against a reader's limits for one batch, but not against those for a minute. So a lying half of a large area may still make a minute of the other's too costly to read.
- Handshakes are shared by address, so areas on one machine share a turn.
- An alarm such as "A stream is lost" is shared by all areas, so a liar can delay an honest area's by two minutes.
