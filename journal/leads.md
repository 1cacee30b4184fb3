# Leads

A lead is a flaw that the code or the journal suggests. It becomes a known issue once it has been reproduced on the real system. Models tried these, at b456e832.

## Tried, and not shown

| Lead | What was tried |
|---|---|
| JS27, a gateway's memory grows without end | In 18 minutes, a busy gateway grew by 23 MiB and an idle one by 18 MiB. That is too short to tell a leak from a cache that fills. |
| JS33, an upgrade loses windows | With 60 areas, the upgrade lost none of 62 windows. The drill was stopped before its verdict. |
| DR10, by a kill | A kill between a spool's deletion and its note of the gap did not show the loss. A full disk and an orderly restart did. |
| An interrupted `ledger recover` or `ledger promote` | The rounds that finished lost nothing. One round of each stalled on overloaded cores, and was not traced. |
| Checkpoints | At 16,490 records, gateways with whole, empty and old disks gave the same events. Baselines and flows were not compared. |
| Five ledger members, slow and read-only disks, and flapping links between centres | One run of each at 40 areas lost and altered no record or acknowledged sample. The cores were shared, so the timings prove little, and the rules on alarms and timing that fired were not traced. |
| The EMS outputs under faults | DNP3 and C37.118 kept their promises through 16 kills and pauses. Cuts of the network were not tried. |
| `tcp+udp`, CFG-3 in fragments, and a leap second | Each gave the right answer. |

## Not tried

- A gateway's loop once stood still for a second while it made an event's package, on busy cores. Starting the process that packs it may be the cause.
- [The open ends of 0.7.0](cases-of-0.7.0.md#open-ends) that are not among the known issues.
