# IN14: captured PMUs with one address and IDCODE destroyed each other

**Found by** the model that tried files as a user would make them.

**How it showed.** Six PMUs on six ports gave one area, all of whose frames clashed.

**Cause.** A sender was known by its address alone.

**Fix.** A port that sends both a configuration and data is a stream of its own. Other ports borrow a configuration of their address only if all that might lend one agree, which is decided once the whole capture has been seen.

**Test.** `test_in14_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** A capture's frames pass through one more temporary file.
