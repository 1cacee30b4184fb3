# Two concentrators, and each PMU once

Ends US4.

## The problem

A utility runs two concentrators with the same PMUs. In 0.6.0 it could list both, and then lost nothing when one failed. But 96 PMUs counted as 192, every line's power was there twice,
and a dead concentrator left 96 sensors "unwatched" and raised no alarm.

## The design

Each address is a stream of its own, with its own connection, configuration, doubts and stored frames. `also` is only a short way to write that. The streams meet where values are read:
`Copies.merge` in `phasor/copies.py` takes, for each PMU and instant, the first usable value. Windows, ambient traces, audits, waveforms, CSV and COMTRADE all go through it.
It needs only the frames, so it also serves a description of 0.6.0, and an audit needs no description at all.

Two stations are one PMU if their IDCODE, name, nominal frequency and rate are the same, unless their values differ at over 2% of the instants that both have. Rounding to whole numbers is allowed for.

## Options

| Option | Outcome |
|---|---|
| Read one address, and fail over | Not built. It loses the 5 s in which a silence is noticed, and never learns that the spare is dead. |
| Choose whole frames as they come, and store only those | Not built. It halves the disk. But two concentrators differ in layout and in which PMUs they lack at an instant, so neither frame is the best. Frames would also have to wait for their rivals, which [storing first](store-first.md) had just ended. |
| Merge by name and IDCODE alone | No. Two PMUs that keep the factory's name would become one, and a concentrator that froze without saying so would hide a swing that the other shows. |
| Merge only what `also` declares | No. It leaves the descriptions of 0.6.0 wrong, and an audit would need the description of that day. |
| **Merge by name, unless the values differ** | Chosen. |

My first version pooled the comparisons of all copies. An existing test with 1,500 copies of one frame then outvoted the one true stream. Each copy is now judged by itself.

## Measured

- With a third of each concentrator's frames lost, and a third of the rest flagged, windows and tables equal those of one perfect stream to the last bit, on ten seeds.
- On a running cluster, a second address was added, and each concentrator was stopped in turn. No sample was lost, no area was silent, no sensor counted twice or as unwatched, the alarm rose, and `audit` agreed.
- Decoding and reading a window of 30 PMUs at 60 frames a second took 7.9 ms from one concentrator, and 14.5 ms from two. As 60 separate sensors it took 17.2 ms. That is the median of one run, on a busy machine.

## Open ends

- Both addresses are stored and decoded. An area's `pmus` must count each PMU once for each address.
- A concentrator that renames, renumbers or resamples its PMUs gives separate sensors, and nothing says so.
- A window waits for the slower concentrator, as for any stream. One that is always over 0.5 s late delays each window and causes revisions that add nothing.
- The first address by name wins, even if it sends whole numbers and the second floating point.
- A waveform that spans the loss of the first address continues each station as a second trace.
- An address that is listed as a separate stream, and has not been heard since the area started, counts as one unwatched sensor and raises no alarm. With `also`, it is known to be a copy.
