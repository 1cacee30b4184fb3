# OP14: one lost sealed segment breaks audits and backups for good

**Found by** the model that tested the operator's tools.

**How it showed.** If one sealed segment of old records is lost, backups, audits, events and holds fail for good. It showed after the stores were restored beside a ledger that had survived. The test tries the audit.

**Cause.** A segment that is gone for good counts as unavailable, and each of those needs every record.

**Fix.** Records count as lost when every store answers and none has their segment. Nothing is deleted on that finding, so they can be read again if a store gets the file back.

| Reader | What it does now |
|---|---|
| `audit` | It checks the rest of the chain, and names the lost records. Without `--window`, it exits with 1. |
| `backup` | It copies the rest. It exits with 1 the first time that a folder meets a loss, and warns afterwards. It refuses a folder that holds some of the lost records, which it would replace. |
| Events, holds, alarms and baselines | They go on after the loss. Events and baselines name the span in `lacking`. |
| Lookups and streams | They answer 410. A stream skips nothing, and says where to resume. |
| `status` and `ledger status` | They warn of the lost records. |
| Sealing | It goes on, even if the lost segment was never listed. |

**Test.** `tests/ledger/test_lost_segments.py` and `tests/gateway/test_lost_records.py`.

**Cost.** The backup and the index of events each have one more field. A gateway that worked out its events during the loss lacks them until its `data` folder is removed. The case that found it still counts the first backup's exit status and the refusal of the old folder as failures. `status` reads the catalogue and each store's list, for up to 2 s.

**The original case** gives no verdict, as it waits four minutes for sealing, which now comes later. It was not adapted in the [final check](../final-check.md).
