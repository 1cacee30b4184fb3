# CT14: repeated or reversed IP fragments are not joined

**Found by** the tester of streams and recordings, a model.

**How it showed.** A capture whose IP fragments come twice, or last first, can be refused as having no configuration.

**Cause.** Fragments are joined in their order of capture.

**Fix.** Each IPv4 datagram's fragments wait until all have come, and are then read once, by their offsets.

**Tests.** `tests/phasor/readers/test_fragments.py`.

**Cost.** A datagram that lacks a fragment is dropped whole, as its receiver would have done. IPv6 fragments are still read in their order of capture.
