# AL33: a larger swing was only an update if the acknowledged one had become smaller

**Found by** the model that tested the fix of AL32.

**How it showed.** A tone began at 100 mHz, and was acknowledged at 25. A swing of 300 mHz beside it was only an update.

**Cause.** The fix of AL32 went by the last size in the log, which has rises and no falls.

**Fix.** The acknowledgement notes the size that is shown then. For a fall after that, a steady swing is also compared with its size of 30 to 60 s ago.

**Test.** `test_al33_*` in `tests/gateway/alarms/test_hidden.py`.

**Cost.** An acknowledged tone that fades to a quarter for half a minute, and comes back, must be acknowledged again.
