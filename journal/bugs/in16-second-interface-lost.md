# IN16: a capture on two kinds of interface lost stations

**Found by** the model that tried files as a user would make them.

**How it showed.** Of three stations on Ethernet and three on loopback, three were read, with no warning.

**Cause.** The library's reader gives the first interface's link type for every packet.

**Fix.** The blocks of a pcapng file are walked here, and each packet is read by its own interface's type. A warning counts the packets of an unknown type.

**Test.** `test_in16_*` in `tests/offline/test_user_files.py`.

**Cost.** None was seen.
