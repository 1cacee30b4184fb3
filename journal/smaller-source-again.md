# Making the source smaller, a third time

`src` had about 63,900 lines of Python, and the goal was 57,900. This pass aimed to remove 1,000 with no change in what users see.
**It removed 270, and all but about 30 of those only moved to `bench`.** The [two earlier passes](smaller-source.md) ended the same way.

| Change | Lines of `src` | Notes |
|---|---|---|
| The accuracy scorer is in `bench/scoring.py` | −164 | Moved. The drill ran all of it, and used two counts. On 1,200 perturbed records from every named scenario, the old and new counts and failures are the same. |
| `LiveCluster` is in `bench/live.py` | −76 | Moved. Only tests and benchmarks start one. |
| Layers that only forwarded: two readers, and an argument to the ambient workers that was always empty | −19 | |
| A method that nothing called | −6 | |
| The drill's two collections of acknowledged spans are one, and `audit` uses `min` for a loop | −5 | |

## What was searched

- **Reading.** About 21,000 lines were read: the readers and the codec, `offline`, `cli`, and most of the gateway, the simulator, the drill and `cluster`.
- **Dead code.** `vulture` goes by names, so we also resolved each method call by its mypy type. In all of `src`, one method had no caller.
  Ten more, with about 60 lines, serve only tests and benchmarks, such as `World.true_modes` and `Shipper.waiting`. They stay, since their callers would need the same lines.
- **Copies.** 110 pairs of places share four lines or their shape. The largest are imports, tables and lists of fields. Comparing whole functions by their
  tokens found one true copy, `merged`. The drill keeps that on purpose, so that a fault in the archive cannot hide from its check.
- **Peers before 0.6.0.** Nearly all that still names them reads stored data. `allow_for_older_run` does too: it opens a backup that 0.5.0 added to.

## Cuts that would change behaviour

None was tried. The sizes are those of the files, without their wiring or whatever would replace them.

| Cut | Lines | What users would lose |
|---|---|---|
| The drill runs only from a checkout, as `bench` does | Up to 3,440, moved | Drills from an installed wheel. The liars must stay for `up`. |
| Only `drill upgrade` and `--plant` need a checkout | 430 of those | Two checks that mainly serve developers |
| A table needs exact headings or a `--map` | Perhaps half of 2,130 | Reading unusual exports unaided |
| No event reports | 500 | A page to print or mail |
| No baselines | 450 | A month's history of modes and exclusions |
| No C37.118 output | 250 | Results in a control room's own systems |
| No packet captures | 230 | `analyze` of pcap files |
| No `--plot` | 210 | Pictures of recordings |
| No audit of ambient records | 160 | Recomputing them from samples |

Of 63,600 lines, 42,700 are statements, 10,400 are blank, 5,900 are imports, and 4,600 are comments and docstrings. Wrapped lists of
imports take 1,080 lines. Importing the modules instead would lower the count and remove no mechanism, so it was not done.
