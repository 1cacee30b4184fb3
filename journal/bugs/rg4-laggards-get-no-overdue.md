# RG4, JS19: a client that was behind got no word at a window's deadline

**Found by** the model that checked clients' requests against every promise. The check of 0.7.0 had seen it as JS19.

**How it showed.** A gateway started while it was cut off. When the cut healed, its waiting clients got a window's first word after up to 4.8 s.

**Cause.** `overdue` went by what the gateway had, and not by what each client had been sent.

**Fix.** At each deadline, a client that still lacks that window's record gets `overdue`, with the reason `late`. The record then reaches that client as `late`. Records must stay in order, so nothing else can keep P3 for it. `overdue` can thus name a window that has a record, which `recorded` shows.

**Test.** `test_rg4_…` in `tests/gateway/api/test_catching_up.py`.

**Cost.** One more pass over the clients in each window.
