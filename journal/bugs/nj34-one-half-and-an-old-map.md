# NJ34: frames that only one half stored are read by today's map

**It is open.** It was **found by** a model that read [the journal](../replay-remarks.md), and a test now shows it.

**How it shows.** One half of a pair was down for a minute, and the stream's signal map has been changed since. A replay of that minute uses the new map. It remarks on that, and `--half` gives the stored map.

**Cause.** One half's map may be a lie, so the settings decide, and they keep only the present map.

**Not tried.** The settings could keep each former map with the time until which it held.

**Test.** `test_nj34_*` in `tests/known/test_samples_left.py` is expected to fail.
