# GW38: downloads can fill the disk with temporary files

**Found by** a model that read the gateway's code, as a lead.

**How it showed.** Samples as CSV or COMTRADE are first copied to a temporary file, since the table must know all its columns. Eight downloads of 24 h each had no bound, on a machine that may hold a ledger member.

**Cause.** Nothing compared the files with the room.

**Fix.** Together, these files take at most half of the room that the temporary folder would have without them. A download that needs more gets 507 before its first byte, and its file is closed at once. A fixed size was rejected, since it would refuse spans that a large disk can serve and still fill a small one.

**Test.** `test_temporary_files_leave_room_on_the_disk` in `tests/gateway/api/test_downloads.py`.

**Cost.** A span that needs between half and all of the free room is now refused. The format `c37` needs no such file.
