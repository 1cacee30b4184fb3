# Where things are in the source, and an audit of it

## The problem

The source had grown by 12,400 lines since 0.8.0, and nobody had looked for what the new designs had left behind. A newcomer also met three obstacles.

- The drill, of about 4,000 lines, was installed in every control room, although it wipes disks and only developers run it.
- Ten small modules lay at the top of the package, and took four of the layers in its import rules.
- `tests/gateway` had 97 files, and the alarms, the nodes and the commands had no folder of tests.

## The moves

| What | Chosen | Rejected, and why |
|---|---|---|
| The drill | `drill/`, beside `bench/`. An installed `swingwatch drill` says that it needs the checkout. | Inside `bench/`. The benchmarks import the drill's checks, and an import rule can now say that this goes one way. |
| The simulated faulty areas, and a scenario's failures | They stay installed, in `simulator`, `nodes` and `cluster`, since `up` plays them. | |
| `pace`, `resampling`, `swing` | A new package, `signals`. | `phasor` or `estimator`. Each uses them, and neither may import the other. |
| `control_room`, `desk`, `halves` | `config`, which became a package. | A package `settings` beside `config.py`, which would give one thing two names. |
| `linux`, `files`, `locker`, `side_threads` | A new package, `system`. | |

`drill upgrade` asks the earlier release's own Python to judge a window. Release 0.8.0 has the scorer in its wheel, and later ones take it from the checkout.

The same 10,570 tests were collected before and after the moves.

Three files had two jobs each, and were split: `offline/study.py`, `cluster/backup.py` and `phasor/recording.py`.

## The audit

We expected some hundreds of dead lines. **That guess was wrong.** The redesigns had deleted what they replaced.

| Search | Found |
|---|---|
| vulture, over the product, the drill, the benchmarks and the tests | No dead function in the product. It named routes, callbacks and fields of messages. |
| Each module's names, against what the product itself imports; defaults that no caller overrides | One unused parameter, and one function that only the drill used. |
| Runs of five equal lines, and functions of the same shape | Four copies of a fast median, three reads of `TCP_INFO`, and the options of two commands. Each is now in one place. |
| Comments that name a release before 0.8.0 | Seven pieces of code that served only such peers. The rest read stored formats, and stay. |

The seven were the reading of reports of 0.6.0, a message that was ignored, a field that nobody read, a store's second way to say that it is alone, the wait for stores of 0.6.0 before a checkpoint, the touch of a token file, and the trust in a keeper that names no first centre.

These searches go by names and shapes. They cannot find a branch that is never taken, and no coverage was measured.

## What was left alone

- **Two routes of `gateway/api/shift.py` have the same parameters.** The API's description is made from each route's signature, so both must state them.
- **The shelvings in `alarms/book.py` repeat four fields.** A shared base would change the order of the fields in the alarm log.
- **The drill merges spans with its own function.** A checker should not share the code that it checks.
- **A report still has the layout that 0.6.0 could read,** with each swing in two parts, since 0.8.0 reads that layout.
- **The longest files,** such as `phasor/streams.py` and `ledger/keeper.py`, have 600 to 700 lines. Most are one state machine, and splitting it would spread its state. `phasor/streams.py` has two, the reader and the link, and should be split. Its tests set its constants, so each of them must be checked then.
