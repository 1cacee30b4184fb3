# QH1: on a slow link, an old estimate arrives as `record`

**Found by** a model that [checked the gateway's crowds](../check-of-the-gateways-crowds.md). It is older than that work.

**How it showed.** `curl` resumed 40 records back, with TLS, over a link of 100 kbit/s that queued for 0.3 s. Estimates came as `record` when they were 8.8, 6.8 and 5.2 s old, and `overdue` came after up to 11.8 s. At 0630d9b7 those were 9.8 and 11.1 s. Once the client had caught up, records took 0.3 to 0.5 s.
Four clients shared that link while their gateway was paused for 40 s. Afterwards they got `record` at up to 25 s, and 21 s at 0630d9b7. On a fast link, none was over 4 s old.

**Cause.** An estimate is labelled when it is written, and the stream takes an empty write buffer to mean that little waits ahead of it. But under the event loop's TLS lies a second buffer of 64 KiB, which the stream can neither see nor size. The kernel holds 16 KiB more. The limit of 3 s on undelivered bytes does not act, as the link keeps delivering.

**Open.** Keeping hold of the plain transport, and starting TLS on it, would let the stream size that buffer. That changes every handshake, and was not tried. The kernel's 16 KiB and one write would remain, so a whole fix must label by what the link has taken. Until then, a client must check each window's age, as the manual says.

**Test.** `test_qh1_*` in `tests/known/test_slow_stream_links.py`. It passes without TLS.
