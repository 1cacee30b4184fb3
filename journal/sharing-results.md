# Planners, neighbours and analysts

A trial as a reliability coordinator found three things missing. `--compare` refused a table of eigenvalues. A neighbour's token would have opened every raw sample. Python had no tables of a running cluster.

## A neighbour's token

| Option | Outcome |
|---|---|
| Refuse the routes that give samples | No. Reports draw waveforms, packages hold samples, and every new route would be open until somebody remembered it. |
| List the routes | Not enough. Records name terminals and hosts, and alarms name people. Notes and guides were being added to the same answers at the time. |
| **List the routes, and each one's fields** | Chosen. One table has both, and the guard reduces each answer after its handler has run. No handler knows of neighbours. |

The role is read once, when the request is admitted. A second look could find the token just expired, take that for "no neighbour", and send the whole answer.

The stream is refused. It sends the ledger's own bytes to all clients from one buffer, and reducing them would add work between a record and its clients. A neighbour polls.
Three texts that every client expects are emptied and not dropped, so that the Python client reads a neighbour's answers with the same types.

The test walks the gateway's own list of routes, so a new route is tested as soon as it exists. It plants one word in every private name, and checks that a viewer sees it on each shared route and a neighbour does not.

## A model's eigenvalues

The pairing of `--compare` was reused, and moved to `offline/pairing.py`. It was checked with Kundur's two-area case in ANDES 2.0.0, by `bench/andes_case.py`. These are single cases.

| Measured | The model | Shapes alike by |
|---|---|---|
| Pooled fit of the nonlinear ringdown: 0.647 Hz, 3.4% | 0.647 Hz, 3.4% | 0.95 |
| The same: 1.108 Hz, 8.5% | 1.108 Hz, 8.7% | Under 0.5, so they were not paired |
| Certified, from ambient swings: 0.650 Hz, 3.5% | 0.647 Hz, 3.4% | 1.00 |
| The same: 1.092 Hz, 7.2% (5.7 to 9.7) | 1.108 Hz, 8.7% | 0.99 |

The second row was a surprise. The pooled fit has that local mode's pole right, but shows all four generators in phase, where two swing against each other. It also lists a faint mode at 1.29 Hz that the model lacks, with the same shape.
The generators' common motion after the fault seems to leak into both. That is the open bug [PS1](bugs/ps1-pooled-shape-takes-the-common-motion.md). The finding now says when only the shapes keep two modes apart.

There is no console view of a model. It describes one operating point, and a screen that kept it beside today's modes would show differences that are no errors.

## The Python client

It decodes the API's answers into the product's own types, and gives them to the study's tables. So the columns cannot drift apart. Each request runs in a thread of its own, since a notebook's thread already has an event loop.
