# An estimate that lands after its deadline

## The problem

An outside check paused two ledger members 0.15 s after a window ended. Clients got `overdue` at 3.5 s, and
then that window's estimate as an ordinary `record` at 8.3 s. A gateway that was paused or cut off did the same
by itself. We had listed the first as a limit, and our checker passed both, because it read `decided_at`: a time
inside the record, which says nothing of when anybody saw it.

## Options

| Option | Why not, or why |
|---|---|
| Recall the write, or confirm it with a second | The second write can stall too ([failover.md](failover.md)). It does nothing for a paused gateway. |
| Rewrite it as a refusal on the way out | A version is the same bytes from every gateway, and one gateway may have served it in time. |
| Drop it from the stream | It breaks resuming by sequence, and the hash chain. |
| **Label it where it arrives** | Chosen: event `late`, with the same id and bytes. |

Lateness belongs to a pair, a record and a receiver, so the gateway and the Python client each judge it with the
same class, `Deadlines`.

## No stored mark

Each gateway first kept a list of late windows on disk, and `latest` consulted it. A gateway that started with its clock an
hour ahead, or during an outage, found an old record at the head and listed it, so a timely estimate was late for good.
Waiting for a coordinator's clock before judging would have mended only the first case. Now nothing is stored. The newest
estimate is current unless its window has been called overdue, and `Deadlines` takes that back when the clock is corrected.
The ages that history shows are arrivals on the monotonic clock. They are stored again, but only for history
([AD4](bugs/ad4-late-estimate-current-again.md)).

## Four ways round the label

- **Waking from a pause.** The gateway used to give queued records 0.3 s before it said `overdue`. Now an arriving
  estimate first makes it announce whatever is due. So a `late` always follows an `overdue`, which is all that a
  client of 0.2.0 needs, and a `record` leaves by 3.5 s, with half a second to travel.
- **Resuming.** What a gateway held when a client connected used to be sent as `record`, since the client had asked for
  history. Telling that from a paused gateway's backlog took the socket's own arrival time (`tcpi_last_data_recv`). It was
  also wrong: browsers resume by themselves, and showed estimates 22 s old as current. The label now goes by age alone.
- **A cut between gateway and client.** TCP would deliver a `record` when the cut heals, however old.
  `TCP_USER_TIMEOUT` of 3 s ends the connection instead. The same option drops stalled readers.
- **A client that is busy** reads a timely record too late. `follow` therefore
  judges again as it hands each one over, and yields `Late`. That is a subclass of `Overdue` and not a flag on
  `Published`, so that a program written for 0.2.0 takes the safe branch.

What is left: a gateway that is stopped between judging an estimate and writing it, some 20 ms in every 2 s with a
thousand clients, sends it as `record` when it wakes. No sender can close that gap. `watch` and `follow` do.

## The checker

It now uses arrival times alone. With gateways that never say `late` (`drill --plant late-as-current`), three ledger
stalls gave four breaches, at 8.3 and 13.8 s. With the real ones, three each of `stall-ledger`, `pause-gateway` and
`isolate-gateway` gave 6, 15 and 8 `late` events and no breach. It also fails a `late` that was not, or labelling
everything would pass.
