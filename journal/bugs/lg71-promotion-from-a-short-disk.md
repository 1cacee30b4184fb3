# LG71: `promote --fenced` goes on from a disk that is known to be short

**Found by** a model that tested the fixes to the ledger, as a lead. The model that fixed it reproduced it on real members.

**How it showed.** One disk had been prepared for a promotion at 4 records, and the other three members went on to 40. `promote --fenced` started from the short disk, and failed after 60 s. Its partner refused to join, and advised moving the fuller folder away.

**Cause.** The latest generation always ranks first. Unlike `recover`, the command did not compare the disks' records.

**Fix.** Without `--accept-loss`, the command refuses if a disk of an earlier generation reports more records than the chosen one, and names both. The keepers' rule is unchanged.

**Cost.** After a promotion with a loss, a second one can need `--accept-loss` again, while a fuller old disk still answers.

**Test.** `test_lg71_*` in `tests/ledger/test_promotions.py`.
