# An area's memory: from 15 MiB to 12, against a target of 10

## The problem

A forked area took 15.4 MiB at 400 areas and 18.5 at 60. Comparing its private pages with the
parent's, word by word, showed what they were (mean of 20 areas, 18 MiB):

| Pages | MiB |
|---|---|
| Copies of the parent's, with at most 8 words changed | 8.3 |
| Copies with more changed | 5.7 |
| New: the samples, the fit's arrays, TLS, the area's objects | 3.8 |

Python 3.11 writes a reference count into every function, constant and name that it touches, and
those lie thinly spread. Even with a lean parent, 8.4 of an area's 10.3 MiB were private three seconds
after the fork, before it had fitted anything.

## What was tried

Private memory in MiB, mean of the same 12 areas after 55 s. Repeats differ by about 0.1.

| The parent | Loaded as `bench delay` has it | With only the area's imports |
|---|---|---|
| `gc.freeze`, and the type cache cleared | 17.1 | 14.0 |
| and a TLS handshake and a fit rehearsed | | 11.8 |
| and the holes in both heaps plugged | 12.0 | 10.7 |
| the same without the rehearsed fit | | 10.8 |
| the same with the type cache left full | | 11.2 |

The fourth row was built, and gives 10.6. On top of it:

| Change | MiB | Why it was left out |
|---|---|---|
| Import the libraries first, and plug between | 10.5 | No gain to speak of |
| No collector during imports | 10.5 | The same |
| No `scipy.spatial` | 10.5 | The same: pages that nobody touches are free |
| Run a whole area for 14 s before forking | 10.3 | Little gain for a rehearsal that needs a cluster |
| Intern the area's 2,400 names side by side | 10.2 | It needs the list of names before the imports |
| Have malloc return memory at once | 9.9 | Each fit would fault its arrays in again, on the delay's critical path |
| Python 3.13 | 9.8 | The project runs on 3.11 |
| 3.13, with every object made immortal | 7.9 | It writes into the interpreter's objects with `ctypes`, and 3.11 has no such state |

## The choice

From 32 areas up, areas fork from a fork server that is a fresh interpreter (`cluster/fork_server.py`). It is
about 40 MiB by itself, so a machine with a few areas forks them from the supervisor. Either parent
is prepared by `cluster/sharing.py`. None of its steps can change what a node does, and an allocator
that works differently would only lose the saving. Lying areas need the drill's code, and fork from
the supervisor's own image.

At 400 areas that gave 11.1 MiB, where it was 15.4. But part of it was an accident. The large parent's
imports had raised glibc's thresholds for returning memory. With the lean one, 16 of 40 areas gave
their arrays back after each fit, and faulted up to 650 pages in again at the next close. Two
clusters side by side:

| | Faults a window, worst area | CPU a window | Private memory |
|---|---|---|---|
| glibc's own thresholds | 548 | 13.5 ms | 10.4 MiB |
| **Freed memory is kept** | 2 | 13.0 ms | 11.4 MiB |

The delay matters more than a target that is missed either way. An area takes 11.9 to 12.2 MiB at 400
areas. The tables above were measured with glibc's own thresholds.

The rest is the price of reference counts. A supported way to make objects immortal should meet the
target.

### Is `sharing.py` still worth its tricks?

It was to stay only if it saved a fifth. Mean private memory of 60 areas under `up`, after 56 s, once the
areas also ran the swing detector:

| The parent | MiB |
|---|---|
| `gc.freeze` alone | 16.0 |
| and the late imports | 15.3 |
| and the TLS handshake | 13.8 |
| and the plugged heaps and cleared type cache | 12.8 |

That is a fifth on top of `gc.freeze`, or 1.2 GiB at 400 areas, so it stays.

## What grew with time

`bench delay --areas 40 --clients 50`, in MiB, before and after. The second run has the lean parent,
with glibc's own thresholds.

| Minute, before / after | 3 / 4 | 12 / 11 | 23 / 22 | 32 / 33 | 35 / 41 |
|---|---|---|---|---|---|
| An area | 19.5 / 12.1 | 19.3 / 12.0 | 19.7 / 12.1 | 20.0 / 12.2 | 20.1 / 12.2 |
| Four stores | 76 / 72 | 84 / 81 | 94 / 82 | 103 / 84 | 106 / 88 |
| Two gateways | 43 / 43 | 46 / 44 | 50 / 46 | 53 / 48 | 53 / 49 |
| Three coordinators | 61 / 58 | 61 / 58 | 61 / 58 | 62 / 58 | 61 / 58 |

Two `tracemalloc` snapshots of each role, 140 s apart, showed growth only in a gateway's bounded
histories. The rest was outside Python:

- An area's ring of samples fills in 88 s.
- A store starts a file every ten minutes and kept 16 open, each with 2 MiB of SQLite's cache. It now
  closes a file after 10 s without use.
- A gateway kept 1,024 records, and now keeps 256. It also keeps 2,400 rows of trends and 1,200
  records' findings for the alarms, so it should grow for about an hour. In a 70-minute run its growth
  slowed to a third after half an hour, but did not stop.

## Wrong guesses

- We first dropped plugging the holes, as it gained 4% alone. It gains 9% once OpenSSL's tables and
  the other imports are out of the way, and the steps are only worth having together.
- Python 3.12's immortal objects were to be the cure. Only names and small constants are immortal
  there, which in 3.13 saves 0.8 MiB.
- A parent with no scipy at all made areas 3 MiB *larger*. scipy had been loading `numpy.ma`, which
  numpy otherwise loads on first use, in each child. Such modules are now loaded by name.
