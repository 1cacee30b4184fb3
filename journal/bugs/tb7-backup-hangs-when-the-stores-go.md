# TB7: `backup` waits for every area and slot once the stores are gone

**Found by** the model that tested the operator's tools after the fixes to 0.7.0.

**How it showed.** The stores were killed as `backup` began to copy 50 minutes of eight areas. After 120 s it was still running, and had printed nothing. 0.7.0 fails after 5 s. By the code, a day of 400 areas takes 67 hours unless the stores return, and the folder is locked meanwhile.

**Cause.** Within `noting_doubts`, `Archive.batches` in `archive/client.py` notes the silence and goes on. Each later listing waits `ANSWER_S`, since `ask_all` ends early only once a store has answered or timed out.

**Fix.** A listing that no store answers ends the backup.

**Test.** `test_tb7_*` in `tests/cluster/test_backup_in_outages.py`.
