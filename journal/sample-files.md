# How a store files samples

*The frames here have no currents, which add a fifth; [the manual](../docs/archive.md#disk) has the sizes with them.*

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
