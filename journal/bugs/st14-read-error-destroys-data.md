# ST14: a read error was taken for damage, and destroyed sound data

**Found by** the model that reviewed the storage code.

**How it showed.** With the reads of one server's disk failing during one replay, all three copies were dropped. A failed first read emptied a whole log. A sealed file that could not be read was never copied again.

**Cause.** A failed read gave no bytes, which passed for an empty file or a wrong checksum.

**Fix.** A log is emptied only by its size. A batch or a sealed file that cannot be read stays where it is, and repair fetches a replacement. A trim waits up to an hour for a held batch that it cannot read.

**Test.** `tests/archive/store/test_read_errors.py`, which injects `EIO`.

**Cost.** None in plain use. Reads that fail inside SQLite were overlooked: see [ST20](st20-read-errors-erase-a-slot.md).
