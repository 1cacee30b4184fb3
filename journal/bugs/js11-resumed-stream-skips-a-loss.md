# JS11: a stream that resumes after a loss can skip the record that names it

**Found by** the model that read the journal and manual of 0.7.0 for flaws. **It is open.**

**How it showed.** After a restore, a client resumed with `Last-Event-ID` once the ledger had passed that number again. It got 200, and missed nine new records.

**Cause.** An id is only a sequence number, and those are used again after `restore` or `ledger recover`.

**Weighed, and not built.**

- Refuse every id past a loss. A client of the new history has such ids too, and could never resume.
- Put part of the record's hash in the id. That would end it, but the manual says that the id is the sequence, so clients that read it as a number would break. Those that resume by `sequence` would gain nothing.
- Skip numbers after a loss. That keeps the id a number, but the chain, the segments and every reader count on there being no hole.

Until then, a client must compare `previous_hash`, as `watch` does.

**Test.** `test_js11_*` in `tests/known/test_second_ledger.py`.
