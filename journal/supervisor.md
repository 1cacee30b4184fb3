# One supervisor that forks, and has no event loop

*From 32 areas up, areas fork from a [lean fork server](area-memory.md#the-choice) in place of the four supervisors below.*

## The problem

`up` runs over a thousand processes. It must start them within 20 s, restart them for days, and leave
none behind when it gets SIGKILL. Tests run several clusters at once, and outside checks kill nodes by
the pid that `status` gives.

## Decisions

**Fork from the supervisor itself.** An earlier spike measured 12.3 s and 17.3 MiB an area for spawning
1,000, 3.9 s for a fork server and 0.7 s for a bare fork after `gc.freeze`. A fork is only safe without
threads or an event loop, and restarts need it for ever. So the supervisor is a loop around
`sigtimedwait`, and printing records is one more child. Fetching etcd leaves library threads behind, so
it happens in a throwaway process.

**The kernel cleans up.** Each child sets its parent-death signal to SIGKILL, which also ends a stopped
process. A pipe that children watch would not, and nor would any handler in the supervisor.

**Locks, not pid files.** Each node holds a POSIX lock, and `F_GETLK` names the holder. A pid file goes
stale on SIGKILL, and a checker that trusted it would kill a stranger.

**Addresses, not ports.** Only the first gateway's port is given, and a cluster listens on about twenty.

| Option | Trouble |
|---|---|
| Ports P+1, P+2, ... | Clusters at P and P+1 collide. |
| Ports from the kernel | They are in the range lent to outgoing connections, of which a cluster makes thousands. One is soon taken while its node is down, and etcd's must last across runs. |
| Fixed ports on a random `127.A.B.*` | Chosen. One pair of clusters in 65,000 collides, and is told so. |

It also made a local cluster the same thing as a deployed one: a description with a host for each
machine. The first two options were reasoned about, not built.

The given port may itself be in the lent range, so the supervisor keeps every port bound without
listening. A wrong guess: that this would also keep a second supervisor out. With `SO_REUSEADDR` both
binds succeed, and the second `up` would have printed the first cluster's records. Each port now also has
an abstract socket name, which only one process can hold.

**Logs are trimmed from outside.** A rotating handler in each node would miss etcd's output and a
crash's. The cost is that a log can pass its limit for 5 s.

## What start-up cost

A profile of `up --areas 1000` had 6.0 of 7.1 s before the first fork in certificates: four syncs an
area, and reading back each key just written. Sixteen writers and no reading back took `create_local`
from 5.9, 7.9 and 3.1 s to 2.5, 2.7 and 3.9 s, on a machine too busy for finer figures.

Then the forks themselves: 6 to 10 ms each from a parent that has loaded the simulator and the gateway,
against 2.3 ms from one that has loaded only the area. On a saturated machine the supervisor got a third
of a core, and 1,000 areas took 47 and 64 s to link. A leaner parent would have meant loading the liars
after the fork, so four supervisors share the areas instead. Back to back, with the machine 43% busy,
all were linked after 22.8 s with one supervisor and 13.1 s with four.

An area takes 12 MiB as it starts and 14.7 MiB once it fits windows, against a target of 10. We guessed
that children were copying pages by filling the holes in the parent's heap, and plugged the holes before
forking. That saved 0.7 MiB, too little for such a trick by itself. It came back with others: see
[an area's memory](area-memory.md).

Two 20-area clusters started at the same instant on two cores produced no record in 25 to 90 s, three
times out of three. Started 15 s apart, they ran on 1.2 cores. etcd had half the processor, in TLS
handshakes: see [the ledger's client](ledger-client.md).
