# GW15: requests for waveforms took memory without limit

**Found by** the model that reviewed the gateway's code.

**How it showed.** 64 requests for ten minutes took a gateway from 132 to 749 MiB, and clients that read nothing kept their answers for minutes.

**Cause.** The reader limited pieces and not whole reads, and a JSON answer waited in memory for as long as its client liked.

**Fix.** Each route takes turns ([SS9](ss9-lookups-silence-the-stream.md)), and waveforms have four. Every long answer, of any route, is sent in pieces, and all of them share 128 MiB. Beyond that, the slowest reader loses its connection.

**Test.** `test_only_a_few_requests_for_waveforms_hold_their_samples_at_once` and `test_long_answers_that_nobody_reads_share_one_bound` in `tests/gateway/api/test_bounds.py`.

**Cost.** A fifth request waits, and gets 503 after 10 s.
