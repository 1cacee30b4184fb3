# How a store files samples

*The frames here have no currents, which add a fifth; [the manual](../docs/samples.md#disk-space) has the sizes with them.*

## Batches inside SQLite lost to a log with a SQLite index

The first store kept each batch as a row, to leave crash recovery to SQLite. It met the delay targets,
but a store runs for years on one SSD, and we had not measured what it wrote. One store's share of 1,000
areas, 210 MB, synced 45 batches at a time (`bench archive engines`, on a busy machine):

| | MB/s | Cores at full rate | Bytes written a byte | Bytes kept a byte |
|---|---|---|---|---|
| Batches in SQLite, 4 KiB pages | 89 | 0.044 | 2.58 | 1.12 |
| Batches in SQLite, 16 KiB pages | 100 | 0.033 | 2.90 | 1.14 |
| **Log with a SQLite index** | 150 | 0.020 | 1.24 | 1.01 |
| Log with no index, as a floor | 254 | 0.011 | 1.01 | 1.00 |

A second run gave 108 MB/s for both, so the speed is within the noise; the bytes written held, at 2.48
against 1.30.

The log needs no recovery of its own: it is synced before its index, so a torn end is in no index. It
also made salvage simpler. Reading around a damaged B-tree took three passes in different orders, where
a log is scanned for its separator. That separator is random, or an area could hide a forged batch of
another area inside one of its own.

Files cover ten minutes, not an hour, so that expiry frees space smoothly and damage rebuilds little.

## Compression

A second of the simulator's frames, 16.7 kB on average (at 0.6.0; [packing by number](packing.md) has replaced this):

| | Size | Microseconds |
|---|---|---|
| zlib 1 | 53% | 223 |
| zstd 1 | 51% | 47 |
| zstd 1, each byte position as a column | 42% | 44 |
| **zstd 1, differences down the columns** | 39% | 44 |
| zstd 9, differences down the columns | 37% | 295 |

Columns need no knowledge of the frame's layout, so they cannot misread one. Repeating the
configuration in every batch costs 1.1% of the raw size, and means that no batch depends on another.
Undoing the differences with `cumsum` took 57 µs a batch, and a running sum by doubling 19.

## Repair

Comparing digests never settles for the file being written, and costs more as disks fill. Instead each
store reads the others' indexes from a cursor. The cursor is kept in the file that it describes, so a
disk that is wiped or rolled back takes its cursors back with it, and nothing has to detect the event.
Rows are numbered from the clock, so that a rolled-back source does not reuse numbers below a cursor.

## A store's faults and files, at release 0.7.0

### Stores

| Fault | What happens |
|---|---|
| A store is killed or paused. | The other two acknowledge. After `absent_s`, the others make its copies among themselves. When it returns, it copies what it missed. |
| Its disk is empty or out of date. | It copies what it lacks from all the others at once, and replays are complete meanwhile. It names any area whose share is too small for the copies. |
| Bits flip, or reads fail. | Every read is checked, and the disk is reread every 6 to 12 h. Bad batches are copied again, and a damaged index is rebuilt from its log. |
| Its disk is full, or takes no writes. | It refuses new samples, deletes nothing early, and still gives what it has. `status --wait` fails. |
| Its disk or link is slow. | A request fails only after 4 s in which no byte arrives. With syncs of 0.45 s on every store, samples were acknowledged after 3 to 8 s. |
| Its clock is wrong, or every store's is. | No sample expires early, but they may stay longer. It takes samples that are timely by any store's clock. |
| An area lies. | It can write and read only its own samples, within its share of the disk, and cannot replace or bury any. Areas that send as fast as they can take turns, so they slow only one another. |

Running a cluster says how to add or retire a store.

| In `data/store-N` | Contents |
|---|---|
| `samples/SLOT.log`, `SLOT.sqlite` | Ten minutes of batches, and their index. `SLOT` is the Unix time divided by 600. |
| `promises.sqlite`, `holds`, `backlogs` | Every area's acknowledged ranges, the spans that are held, and those that were acknowledged late. |
| `first-slot.N`, `held-room.N`, `format-N` | Empty files that name the oldest slot that has not expired, the room for holds, and the folder's format. |
| `sealed/` | The ledger's older records, which every store keeps for ever. |
| `*.damaged` | What was set aside, and has not all been read again yet. |
