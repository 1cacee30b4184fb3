# JS11: a stream that resumes after a loss can skip the record that names it

**Fixed.** For the sequences that lost records can have had, an id also has the start of the record's hash, and a bare or wrong one gets 409. Beyond those, ids are plain numbers again, so a loss long ago breaks no client.
After a real restore, the stream answered 409. The test is `test_a_client_that_may_have_a_lost_record_is_told_where_to_resume` in `tests/gateway/test_resuming_after_a_loss.py`.

The rest of this file describes the earlier design.

**Found by** the model that read the journal and manual of 0.7.0 for flaws.

**How it showed.** After a restore, a client resumed with `Last-Event-ID` once the ledger had passed that number again. It got 200, and missed nine new records.

**Cause.** An id is only a sequence number, and those are used again after `restore` or `ledger recover`.

**Weighed, and not built.**

- Refuse every id past a loss. A client of the new history has such ids too, and could never resume.
- Put part of the record's hash in the id. That would end it, but the manual says that the id is the sequence, so clients that read it as a number would break. Those that resume by `sequence` would gain nothing.
- Skip numbers after a loss. That keeps the id a number, but the chain, the segments and every reader count on there being no hole.

**No fix is possible while an id is the sequence and sequences have no hole.** Take a backup that ends at record 3, and these two runs.

1. The ledger reaches record 5, which a client reads. It is lost and restored, and goes on to record 7.
2. It is lost at record 3, is restored, and goes on to record 7. A client reads up to record 5.

The cluster holds the same bytes in both, and gets the same request, `Last-Event-ID: 5`. Run 2 needs record 6 next, with no repeat. Run 1 needs record 4, or a refusal. So only the client can tell, or one of the two formats above must change.

**Tried, and not kept.** An independent check said that an optional hash on resuming would help. With `last_hash` as a parameter, a gateway answered 409 to a wrong hash and 200 to the right one. The bug's test still failed, as a client that sends only an id is unchanged.
A client that has the hash can already tell: the first resumed record, whole or brief, had that very hash as its `previous_hash`. So the parameter would serve no client that cannot tell today.

A client must compare `previous_hash`, as `watch` does.
